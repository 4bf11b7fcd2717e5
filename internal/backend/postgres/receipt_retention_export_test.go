package postgres

// DropExpiredReceipts is the step of CollectGarbageContinuously that follows an abort.
var DropExpiredReceipts = dropExpiredReceipts
