package history

import (
	"cmp"
	"slices"
	"time"
)

// IndexSpan is an interval in which a complete search index has no choice but to hold one state of a row.
// The index has already shown that state, or it is the preloaded one, and no later write has been sent yet.
type IndexSpan struct {
	Key         uint32
	Value       Value
	From, Until time.Duration
}

// Covers reports whether a request was called and returned within s.
func (s IndexSpan) Covers(called, returned time.Duration) bool {
	return s.From < called && returned < s.Until
}

// VisitIndexSpans passes every IndexSpan of the keys with operations to one of the visitors, which run concurrently.
func VisitIndexSpans(log *Log, table Table, visitors []func(IndexSpan)) {
	partitions := partitionLog(log)
	forEachPartition(len(visitors), func(worker int, partition uint32) {
		for key, operations := range groupByKey(log, partitions[partition], table.ClockError) {
			visitKeySpans(&table, key, operations, visitors[worker])
		}
	})
}

func visitKeySpans(table *Table, key uint32, operations []Operation, visit func(IndexSpan)) {
	var acknowledged []*Operation
	firstShown := map[uint32]*Operation{}
	// until is when the earliest write was sent that can follow the state at hand.
	until := never
	for index := range operations {
		switch operation := &operations[index]; {
		case table.IsInDoubt(operation):
			until = min(until, operation.Called)
		case operation.Kind.IsWrite() && operation.Outcome == OK:
			acknowledged = append(acknowledged, operation)
		case operation.showsRow() && operation.Copy == SearchIndex:
			if first := firstShown[operation.Value.Last]; first == nil || operation.Returned < first.Returned {
				firstShown[operation.Value.Last] = operation
			}
		}
	}
	slices.SortFunc(acknowledged, func(a, b *Operation) int { return cmp.Compare(b.Version, a.Version) })
	for _, write := range acknowledged {
		if shown := firstShown[write.Value.Last]; shown != nil && shown.Returned < until {
			visit(IndexSpan{key, shown.Value, shown.Returned + table.ClockError, until - table.ClockError})
		}
		until = min(until, write.Called)
	}
	if key < table.PreloadedCount {
		visit(IndexSpan{Key: key, From: -never, Until: until - table.ClockError})
	}
}
