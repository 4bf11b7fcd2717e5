-- A proxy advances it on the shards before it commits a change of a reference table. See proxy/references.go.
CREATE SEQUENCE {meta}.reference_commit_count;
