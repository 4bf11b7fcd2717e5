package postgres

// SaveSequenceCheckpoints is a step of CollectGarbageContinuously.
var SaveSequenceCheckpoints = saveSequenceCheckpoints
