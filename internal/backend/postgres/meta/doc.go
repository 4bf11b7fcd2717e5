// Package meta has a store's metadata schema: the change.State, the ownership of shards, the head of the log and the
// rows' versions, and the transactions that change them together with the table.
package meta
