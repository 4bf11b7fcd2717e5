package history

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Table describes the key space of a history.
type Table struct {
	PreloadedCount uint32 // keys below it start with the zero Value, the others start absent
	KeyCount       uint32 // every key is below it
	ComputeShard   func(key uint32) int
	FormatKey      func(key uint32) string
	// ClockError bounds the error between the times of any two client machines. All operations
	// of one key, except its hits, must come from one machine, and are compared without tolerance.
	ClockError time.Duration
}

// Statistics says how much a Check covered.
type Statistics struct {
	KeyCount                 int64 `json:"checked_key_count"`
	PorcupineKeyCount        int64 `json:"porcupine_key_count"`
	SinkObservationCount     int64 `json:"sink_observation_count"`
	UnknownWriteCount        int64 `json:"unknown_write_count"`
	ResendCount              int64 `json:"resend_count"`
	ResendAcrossHandoffCount int64 `json:"resend_across_handoff_count"`
}

func (s *Statistics) add(other Statistics) {
	s.KeyCount += other.KeyCount
	s.PorcupineKeyCount += other.PorcupineKeyCount
	s.SinkObservationCount += other.SinkObservationCount
	s.UnknownWriteCount += other.UnknownWriteCount
	s.ResendCount += other.ResendCount
	s.ResendAcrossHandoffCount += other.ResendAcrossHandoffCount
}

const partitionCount = 256

// Check reports every anomaly in log to anomalies and returns the contents that
// each copy must end with. For each key with a write of Unknown outcome, log
// must hold an Owner read that was called after the key's last write returned.
func Check(log *Log, table Table, handoffs []Handoff, anomalies *Anomalies) (*Model, Statistics) {
	// An entry is key<<32 | id, so that sorting groups a partition by key.
	var partitions [partitionCount][]uint64
	for id, operation := range log.All() {
		if operation.Kind != Search && operation.Outcome != NotReady && operation.Outcome != NotApplied {
			partition := &partitions[operation.Key%partitionCount]
			*partition = append(*partition, uint64(operation.Key)<<32|uint64(id))
		}
	}

	model := newModel(table, log)
	checkers := make([]keyChecker, runtime.GOMAXPROCS(0))
	var next atomic.Int32
	var workers sync.WaitGroup
	for index := range checkers {
		checker := &checkers[index]
		*checker = keyChecker{table: table, model: model, anomalies: anomalies}
		workers.Go(func() {
			for partition := next.Add(1) - 1; partition < partitionCount; partition = next.Add(1) - 1 {
				checkPartition(checker, log, partitions[partition])
			}
		})
	}
	statistics := Statistics{ResendAcrossHandoffCount: checkOwnership(log, table, handoffs, anomalies)}
	workers.Wait()
	for index := range checkers {
		statistics.add(checkers[index].statistics)
	}
	return model, statistics
}

func checkPartition(checker *keyChecker, log *Log, entries []uint64) {
	slices.Sort(entries)
	var operations []Operation
	for index, entry := range entries {
		operations = append(operations, *log.Get(uint32(entry)))
		if hit := &operations[len(operations)-1]; hit.Kind == Hit {
			hit.Called -= checker.table.ClockError
			hit.Returned += checker.table.ClockError
		}
		if index+1 == len(entries) || entries[index+1]>>32 != entry>>32 {
			checker.checkKey(uint32(entry>>32), operations)
			operations = operations[:0]
		}
	}
}
