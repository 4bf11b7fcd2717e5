package admission

import "github.com/cockroachdb/pebble/v2/vfs"

// A file that a node's file system creates with one of these categories is written at the rate of that Class.
const (
	BulkCategory       vfs.DiskWriteCategory = "bulk"
	UrgentCategory     vfs.DiskWriteCategory = "urgent"
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)
