package rowstore

import (
	"reflect"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// blobBufferCount is above the buffers that an iterator holds at once: two for each of its five open blob files, and a compressed block.
const blobBufferCount = 12

// readEnvIndex is the index of the ReadEnv field of blob.ValueFetcher, or nil if this version of Pebble has none.
var readEnvIndex = func() []int {
	if field, found := reflect.TypeFor[blob.ValueFetcher]().FieldByName("env"); found && field.Type == reflect.TypeFor[block.ReadEnv]() {
		return field.Index
	}
	return nil
}()

// setBlobBuffers makes the iterator of fetcher read blob files into buffers instead of the block cache, unless buffers is nil.
// Pebble's compactions read that way, but its iterators have no option for it, so this sets the unexported field.
// Concurrent scans are then a quarter faster, and evict no block that writes need: see journal/scaling.md.
// Release buffers only after the iterator is closed.
func setBlobBuffers(fetcher *pebble.LazyFetcher, buffers *block.BufferPool) {
	if blobFetcher, isBlob := fetcher.Fetcher.(*blob.ValueFetcher); isBlob && readEnvIndex != nil {
		field := reflect.ValueOf(blobFetcher).Elem().FieldByIndex(readEnvIndex)
		(*block.ReadEnv)(field.Addr().UnsafePointer()).BufferPool = buffers
	}
}
