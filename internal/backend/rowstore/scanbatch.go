package rowstore

import (
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// scanBatchDivisor is Options.MemoryBytes divided by the most that one scan holds of values.
const scanBatchDivisor = 256

// scanBatch puts the rows of a batch of deferredRows back in key order.
type scanBatch struct {
	deferredRows
	rows      []change.Row
	rowValues []byte
}

var scanBatchPool = sync.Pool{New: func() any { return new(scanBatch) }}

// visitRows calls visit with each live row in keys, in order, until it returns false or an error.
// It reads up to about readaheadBytes beyond the last row that it visits.
func (s *layerSnapshot) visitRows(
	work *admission.Work, keys change.KeyRange, readaheadBytes int, visit func(*change.Row) (bool, error),
) error {
	return s.visitStoredRows(work, keys, readaheadBytes, false, visit)
}

// visitStoredRows is visitRows, and with includesTombstones visits those too.
func (s *layerSnapshot) visitStoredRows(
	work *admission.Work, keys change.KeyRange, readaheadBytes int, includesTombstones bool, visit func(*change.Row) (bool, error),
) error {
	readaheadBytes = min(readaheadBytes, int(s.table.engine.options.MemoryBytes/scanBatchDivisor))
	b := scanBatchPool.Get().(*scanBatch)
	defer scanBatchPool.Put(b)
	b.work, b.receive, b.rows, b.rowValues = work, b.storeRow, b.rows[:0], b.rowValues[:0]
	byteCount := 0
	endBatch := func() (bool, error) {
		byteCount = 0
		return b.visitBatch(includesTombstones, visit)
	}
	return b.visitRange(s, keys, func(key []byte, iterator rowIterator) (bool, error) {
		b.rows = append(b.rows, change.Row{})
		rowBytes, err := b.addRow(key, iterator)
		// A row that waits for no earlier value is visited at once, while it is in the CPU's cache.
		if byteCount += rowBytes; err == nil && (len(b.values) == 0 || b.isFull() || byteCount >= readaheadBytes) {
			return endBatch()
		}
		return true, err
	}, endBatch)
}

func (b *scanBatch) storeRow(index int, row *change.Row) {
	b.rows[index], b.rowValues = *row, append(b.rowValues, row.Value...)
	b.rows[index].Value = b.rowValues[len(b.rowValues)-len(row.Value):]
}

func (b *scanBatch) visitBatch(includesTombstones bool, visit func(*change.Row) (bool, error)) (proceed bool, err error) {
	proceed, err = true, b.fetchValues()
	for i := 0; i < len(b.rows) && proceed && err == nil; i++ {
		if includesTombstones || !b.rows[i].Deleted {
			proceed, err = visit(&b.rows[i])
		}
	}
	b.startBatch()
	b.rows, b.rowValues = b.rows[:0], b.rowValues[:0]
	return proceed, err
}
