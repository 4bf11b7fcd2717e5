-- What keeps the answers of writes right across a handoff and a restore. The script is idempotent.

-- The row never changes, so its xmin is the transaction that restored a dump. pg_restore loads tables in the order of their
-- names, and so this one just before row_version. See etag.go.
CREATE TABLE IF NOT EXISTS {meta}.restore_marker AS SELECT true AS is_present;

-- The versions in held_row that plain SQL has written. An entry of a version that is no longer held has no effect.
CREATE TABLE IF NOT EXISTS {meta}.held_plain_version (key_hash bytea PRIMARY KEY, shard int NOT NULL, epoch int8 NOT NULL, position int8 NOT NULL);

-- The last ticket that a writer has taken, and the last one that is answered. See conflict_wait.go.
CREATE SEQUENCE IF NOT EXISTS {meta}.catch_up_request;
CREATE SEQUENCE IF NOT EXISTS {meta}.catch_up_answer;
-- Advances with the work that a holder of a ticket waits for.
CREATE SEQUENCE IF NOT EXISTS {meta}.catch_up_progress;

-- The highest value that each sequence of the other write side was seen to have. See sequence_checkpoint.go.
CREATE TABLE IF NOT EXISTS {meta}.sequence_checkpoint (log int, column_name text, last_value int8 NOT NULL, PRIMARY KEY (log, column_name));
