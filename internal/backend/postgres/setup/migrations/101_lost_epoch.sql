-- An earlier dump that is restored in place leaves the table of the later history.
DROP TABLE IF EXISTS {meta}.lost_epoch;
-- Both tables of a shard have lost the epochs between these two, which a sink without a log has had. See Store.ContinueAbove.
CREATE TABLE {meta}.lost_epoch (shard int, kept_epoch int8 NOT NULL, next_epoch int8, PRIMARY KEY (shard, next_epoch));
