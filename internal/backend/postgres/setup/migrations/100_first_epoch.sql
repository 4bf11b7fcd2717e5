-- An earlier dump that is restored in place leaves the table of the later history.
DROP TABLE IF EXISTS {meta}.first_epoch;
-- The epoch in which this split began, for each shard. A shard without a row began in epoch 1. See recovery/first_epoch.go.
CREATE TABLE {meta}.first_epoch (shard int PRIMARY KEY, epoch int8 NOT NULL);
-- A store that reached an epoch of the total table without a fence has inherited it.
INSERT INTO {meta}.first_epoch SELECT shard, epoch FROM {meta}.ownership, {meta}.store
  WHERE epoch % 2 = 1 AND released_fence = 0 AND ({is_shard} OR NOT has_fence);
