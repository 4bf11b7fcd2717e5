-- The shared version of the rows that one transaction of a stream has written. See meta/batch_version.go.
CREATE TABLE {meta}.streamed_batch (
  -- The result of pg_current_xact_id().
  transaction_id int8 NOT NULL,
  epoch int8 NOT NULL,
  position int8 NOT NULL,
  applied_at timestamptz NOT NULL DEFAULT now(),
  shard int NOT NULL
);
-- It is not unique, because a restored dump has the transaction ids of another server.
CREATE INDEX ON {meta}.streamed_batch (shard, transaction_id);
ALTER TABLE {meta}.streamed_batch REPLICA IDENTITY FULL;
