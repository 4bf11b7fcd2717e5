// Package fence keeps writes to the write side of each shard, and applies the steps of a handoff.
package fence
