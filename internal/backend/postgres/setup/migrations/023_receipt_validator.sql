-- A repeated request gets the ETag of its first result. See meta/etag.go.
ALTER TABLE {meta}.receipt ADD validator int8 NOT NULL DEFAULT 0;
