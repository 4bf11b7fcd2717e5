package postgres

// MirrorPartitions is a step of mirrorPartitionsContinuously.
var MirrorPartitions = mirrorPartitions
