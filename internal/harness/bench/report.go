package bench

import (
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// Report is the result of a run. docs/bench.md defines each key.
type Report struct {
	IsValid                  bool     `json:"valid"`
	Violations               []string `json:"violations"`
	AnomalyCount             int      `json:"anomaly_count"`
	ReadyRowsPerSecond       float64  `json:"ready_rows_per_second"`
	CopySeconds              float64  `json:"copy_seconds"`
	VerifySeconds            float64  `json:"verify_seconds"`
	AchievedWritesPerSecond  float64  `json:"achieved_writes_per_second"`
	MaxLagSeconds            float64  `json:"max_lag_seconds"`
	MaxWriteStallSeconds     float64  `json:"max_write_stall_seconds"`
	BaselineWriteP99         float64  `json:"baseline_write_p99_ms"`
	CopyWriteP99             float64  `json:"copy_write_p99_ms"`
	SearchP99                float64  `json:"search_p99_ms"`
	EchoedChangeCount        uint64   `json:"echoed_change_count"`
	RecopiedRowCount         int64    `json:"recopied_row_count"`
	CPUSecondsPerMillionRows float64  `json:"cpu_seconds_per_million_rows"`
	MaxNodeRSSBytes          int64    `json:"max_node_rss_bytes"`
	// WriteCost covers the wait steps.
	WriteCost

	AreTimeBoundsJudged bool `json:"time_bounds_judged"`
	// MissedTimeBounds has the violations of time bounds that were not judged.
	MissedTimeBounds []string `json:"missed_time_bounds,omitempty"`

	BaselineReadP99        float64 `json:"baseline_read_p99_ms"`
	CopyReadP99            float64 `json:"copy_read_p99_ms"`
	MaxHandoffStallSeconds float64 `json:"max_handoff_stall_seconds"`
	// MaxSinkRecoverySeconds is the longest time from a resume until that sink's lag was within its bound.
	MaxSinkRecoverySeconds float64            `json:"max_sink_recovery_seconds"`
	Writes                 Latency            `json:"writes"`
	Reads                  Latency            `json:"reads"`
	AccountSearches        Latency            `json:"account_searches"`
	GlobalSearches         Latency            `json:"global_searches"`
	Lag                    Latency            `json:"lag"`
	LagBySink              map[string]Latency `json:"lag_by_sink"`

	OperationCount int `json:"operation_count"`
	history.Statistics
	ComparedRowCount   int64                       `json:"compared_row_count"`
	CheckedSearchCount int                         `json:"checked_search_count"`
	AnomalyCounts      map[history.AnomalyKind]int `json:"anomaly_counts,omitempty"`
	ErrorCounts        map[string]int              `json:"client_error_counts,omitempty"`
	// CheckedSinkSnapshotCount is how often a complete sink of a table group was checked during the load.
	CheckedSinkSnapshotCount int64 `json:"checked_sink_snapshot_count,omitempty"`

	RejoinCount       int              `json:"rejoin_count"`
	MaxSourceLogBytes int64            `json:"max_source_log_bytes"`
	MaxSpoolBytes     int64            `json:"max_spool_bytes"`
	PeakRSSBytes      map[string]int64 `json:"peak_rss_bytes_by_role"`

	ClusterStartSeconds float64 `json:"cluster_start_seconds"`
	PreloadSeconds      float64 `json:"preload_seconds"`
	CheckSeconds        float64 `json:"check_seconds"`
	// LogDirectory holds the node logs of a run that was not valid.
	LogDirectory   string          `json:"log_directory,omitempty"`
	Faults         []FaultReport   `json:"faults"`
	Steps          []StepReport    `json:"steps"`
	ClientMachines []MachineReport `json:"client_machines,omitempty"`

	// LoadStartTime is the wall-clock time that the seconds of steps, faults and the series count from.
	LoadStartTime time.Time `json:"load_start_time,omitzero"`
	// MaxWriteBySecond and MaxLagBySecond are in milliseconds, by the second in which the write was scheduled or acknowledged.
	MaxWriteBySecond []float64 `json:"max_write_ms_by_second"`
	MaxLagBySecond   []float64 `json:"max_lag_ms_by_second"`
}

// MachineReport describes one of the other client machines.
type MachineReport struct {
	Address        string `json:"address"`
	OperationCount int    `json:"operation_count"`
	// ClockError bounds the error of its times on the coordinator's clock.
	ClockError float64 `json:"clock_error_ms"`
	// CPUSeconds covers the load, without the preload and the final checks.
	CPUSeconds float64 `json:"cpu_seconds"`
}

// Latency summarizes a set of durations in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// StepReport has the figures of the requests that were scheduled during one step.
type StepReport struct {
	Name            string  `json:"name"`
	StartSeconds    float64 `json:"start_seconds"`
	Seconds         float64 `json:"seconds"`
	RetryCount      int     `json:"retry_count"`
	Writes          Latency `json:"writes"`
	Reads           Latency `json:"reads"`
	Searches        Latency `json:"searches"`
	AccountSearches Latency `json:"account_searches"`
	GlobalSearches  Latency `json:"global_searches"`
	Lag             Latency `json:"lag"`
	// CPUSeconds is by role, with "bench" for the load generator.
	CPUSeconds map[string]float64 `json:"cpu_seconds_by_role"`
	WriteCost
}

// WriteCost is what all nodes together used for each served write, with the reads and searches included.
type WriteCost struct {
	CPUMicrosecondsPerWrite float64 `json:"cpu_microseconds_per_write"`
	DiskBytesPerWrite       float64 `json:"disk_bytes_per_write"`
}

// FaultReport is a fault that fired.
type FaultReport struct {
	Description  string   `json:"description"`
	Nodes        []string `json:"nodes"`
	StartSeconds float64  `json:"start_seconds"`
	EndSeconds   float64  `json:"end_seconds"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

// addTimeViolation is addViolation for a bound that depends on the machine's speed.
func (r *Report) addTimeViolation(format string, arguments ...any) {
	if r.AreTimeBoundsJudged {
		r.addViolation(format, arguments...)
	} else {
		r.MissedTimeBounds = append(r.MissedTimeBounds, fmt.Sprintf(format, arguments...))
	}
}
