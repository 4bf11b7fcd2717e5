package history

import (
	"runtime"
	"sync"
	"time"
)

// Table describes the key space of a history, and what the checker may assume of it.
type Table struct {
	PreloadedCount uint32 // keys below it start with the zero Value, the others start absent
	KeyCount       uint32 // every key is below it
	ComputeShard   func(key uint32) int
	FormatKey      func(key uint32) string
	// ClockError bounds the error between the times of any two client machines. All operations
	// of one key, except its hits, must come from one machine, and are compared without tolerance.
	ClockError time.Duration
	// HasOpaqueVersions is set for SQL clients. The versions of observed rows are then ignored. That of a write, even
	// of Unknown outcome, is its rank among the writes of its key, and its Copy is the side that answered.
	HasOpaqueVersions bool
	// Losses is in time order.
	Losses []Loss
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

// Check reports every anomaly in log to anomalies and returns the contents that
// each copy must end with. For each key with a write of Unknown outcome, or one that a Loss concerns,
// log must hold an Owner read that was called after the key's last write returned.
func Check(log *Log, table Table, handoffs []Handoff, anomalies *Anomalies) (*Model, Statistics) {
	partitions := partitionLog(log)
	model := newModel(table, log, partitions[:])
	checkers := make([]keyChecker, runtime.GOMAXPROCS(0))
	for index := range checkers {
		checkers[index] = keyChecker{table: table, model: model, anomalies: anomalies}
	}
	var statistics Statistics
	var ownership sync.WaitGroup
	ownership.Go(func() { statistics.ResendAcrossHandoffCount = checkOwnership(log, table, handoffs, anomalies) })
	forEachPartition(len(checkers), func(worker int, partition uint32) {
		for key, operations := range groupByKey(log, partitions[partition], table.ClockError) {
			checkers[worker].checkKey(key, operations)
		}
	})
	ownership.Wait()
	for index := range checkers {
		statistics.add(checkers[index].statistics)
	}
	return model, statistics
}
