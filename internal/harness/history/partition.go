package history

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const partitionCount = 256

// partitionLog lists the operations that say something about a key, by the key modulo partitionCount.
// An entry is key<<32 | id, so that sorting groups a partition by key.
func partitionLog(log *Log) (partitions [partitionCount][]uint64) {
	for id, operation := range log.All() {
		if operation.Kind != Search && operation.Outcome != NotReady && operation.Outcome != NotApplied {
			partition := &partitions[operation.Key%partitionCount]
			*partition = append(*partition, uint64(operation.Key)<<32|uint64(id))
		}
	}
	return partitions
}

// forEachPartition calls visit once per partition, on workerCount goroutines.
func forEachPartition(workerCount int, visit func(worker int, partition uint32)) {
	var next atomic.Uint32
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for partition := next.Add(1) - 1; partition < partitionCount; partition = next.Add(1) - 1 {
				visit(worker, partition)
			}
		})
	}
	workers.Wait()
}

// groupByKey yields the keys of a partition in rising order, each with a copy of its operations in id order.
// The copy is valid until the next key. Hits come from any client machine, so they are widened by clockError.
func groupByKey(log *Log, entries []uint64, clockError time.Duration) iter.Seq2[uint32, []Operation] {
	return func(yield func(uint32, []Operation) bool) {
		slices.Sort(entries)
		var operations []Operation
		for index, entry := range entries {
			operations = append(operations, *log.Get(uint32(entry)))
			if hit := &operations[len(operations)-1]; hit.Kind == Hit {
				hit.Called -= clockError
				hit.Returned += clockError
			}
			if index+1 < len(entries) && entries[index+1]>>32 == entry>>32 {
				continue
			}
			if !yield(uint32(entry>>32), operations) {
				return
			}
			operations = operations[:0]
		}
	}
}
