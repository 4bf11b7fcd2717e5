package history

import (
	"iter"
	"sync"
	"sync/atomic"
)

const (
	blockBits = 16
	blockSize = 1 << blockBits
)

// Log is an append-only record of operations. The zero Log is ready for
// concurrent use; it is read only after every appender has finished.
type Log struct {
	count    atomic.Uint32
	allocate sync.Mutex
	blocks   [1 << (32 - blockBits)]atomic.Pointer[[blockSize]Operation]
}

// Append reserves a record for the caller to fill in. Ids start at 1.
func (l *Log) Append() (id uint32, operation *Operation) {
	id = l.count.Add(1)
	slot := &l.blocks[id>>blockBits]
	if slot.Load() == nil {
		l.allocate.Lock()
		if slot.Load() == nil {
			slot.Store(new([blockSize]Operation))
		}
		l.allocate.Unlock()
	}
	return id, l.Get(id)
}

// Get returns the record with an id that Append returned.
func (l *Log) Get(id uint32) *Operation {
	return &l.blocks[id>>blockBits].Load()[id%blockSize]
}

// Len returns the number of records.
func (l *Log) Len() int { return int(l.count.Load()) }

// All iterates over the records in id order.
func (l *Log) All() iter.Seq2[uint32, *Operation] {
	return func(yield func(uint32, *Operation) bool) {
		for index := range l.count.Load() {
			if !yield(index+1, l.Get(index+1)) {
				return
			}
		}
	}
}
