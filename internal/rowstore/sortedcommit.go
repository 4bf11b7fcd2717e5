package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

type batchOperation struct {
	key, value []byte
	isDelete   bool
	index      int32
}

var operationPool = sync.Pool{New: func() any { return new([]batchOperation) }}

// commitSorted commits the last operation on each key of batch, in key order. The memtable then starts each search
// from the previous key instead of from its root, and a hot row is inserted once. It only reads batch.
func commitSorted(layer *pebble.DB, batch *pebble.Batch) error {
	sorted := layer.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * maxCommitBytes))
	defer closeQuietly(sorted)
	pooled := operationPool.Get().(*[]batchOperation)
	operations := (*pooled)[:0]
	defer func() {
		clear(operations)
		*pooled = operations
		operationPool.Put(pooled)
	}()
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if err != nil {
			return err
		}
		if !ok {
			break
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			return errors.Join(sorted.Apply(batch, nil), sorted.Commit(pebble.NoSync))
		}
		operations = append(operations, batchOperation{key, value, kind == pebble.InternalKeyKindDelete, int32(len(operations))})
	}
	slices.SortFunc(operations, func(a, b batchOperation) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return cmp.Compare(a.index, b.index)
	})
	for i, operation := range operations {
		switch {
		case i+1 < len(operations) && bytes.Equal(operation.key, operations[i+1].key):
		case operation.isDelete:
			_ = sorted.Delete(operation.key, nil)
		default:
			_ = sorted.Set(operation.key, operation.value, nil)
		}
	}
	return sorted.Commit(pebble.NoSync)
}
