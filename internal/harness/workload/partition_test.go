package workload

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

func TestPartitionsWriteDisjointKeys(t *testing.T) {
	const partitionCount = 3
	spec := NewDefaultSpec()
	spec.Rows, spec.RowSelection.HotRows, spec.RowSelection.HotRowShare = 1000, 4, 0.3
	inserted := map[uint32]bool{}
	for index := range partitionCount {
		selection := newKeySelection(&spec, Partition{Index: index, Count: partitionCount})
		for sequence := range uint64(5000) {
			var write history.Operation
			selection.planWrite(new(newRandom(1, sequence, writeStream)), &write)
			exists := int(write.Key) < spec.Rows || inserted[write.Key]
			if int(write.Key)%partitionCount != index || exists == (write.Kind == history.Insert) {
				t.Fatalf("partition %d plans %v of key %d, with exists=%t", index, write.Kind, write.Key, exists)
			}
			inserted[write.Key] = true
		}
	}
}
