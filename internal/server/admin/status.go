package admin

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// Phase summarizes where a split stands. It is derived from the stores, not recorded.
type Phase string

// The phases.
const (
	// PhaseIdle is before `start` and after `abort`.
	PhaseIdle Phase = "idle"
	// PhaseStarting and PhaseAborting last until that command has reached the stores.
	PhaseStarting Phase = "starting"
	PhaseAborting Phase = "aborting"
	// PhaseCopying has a sink that is not complete.
	PhaseCopying Phase = "copying"
	// PhaseCopied has complete sinks, every write side on the total table, and no passed verify.
	PhaseCopied Phase = "copied"
	// PhaseReady is PhaseCopied with a passed verify.
	PhaseReady Phase = "ready"
	// PhaseLagging is PhaseReady while a stream is stopped, or a sink is more than 5 s behind.
	PhaseLagging Phase = "lagging"
	// PhaseUnknown has a shard of which neither table answers, or a controller that has never answered.
	PhaseUnknown Phase = "unknown"
	// PhasePartlyCutOver has write sides on both the total table and the shards.
	PhasePartlyCutOver Phase = "partly-cut-over"
	// PhaseCutOver has every write side on the shards.
	PhaseCutOver Phase = "cut-over"
	// PhaseFinished is PhaseCutOver after `finish`.
	PhaseFinished Phase = "finished"
)

// The values of ShardStatus.WriteSide.
const (
	WriteSideTotal   = "total"
	WriteSideShard   = "shard"
	WriteSideUnknown = "unknown"
)

// Status is the state of a cluster and its split.
type Status struct {
	Time  time.Time `json:"time"`
	Table string    `json:"table"`
	// ColocatedTables and ReferenceTables are the other tables of Table's group.
	ColocatedTables []string `json:"colocated_tables,omitempty"`
	ReferenceTables []string `json:"reference_tables,omitempty"`
	Phase           Phase    `json:"phase"`
	// NextStep says what the operator can do now.
	NextStep string     `json:"next_step"`
	Copy     CopyStatus `json:"copy"`
	// IsStreaming means that every log has a reader, and every sink has joined its logs.
	IsStreaming bool `json:"streaming"`
	// WritesPerSecond is the sum over the write sides.
	WritesPerSecond float64 `json:"writes_per_second"`
	MaxLagSeconds   float64 `json:"max_lag_seconds"`
	// EchoedChangeCount is the sum over the sinks, and must stay 0 (R6).
	EchoedChangeCount uint64               `json:"echoed_change_count"`
	Shards            []ShardStatus        `json:"shards"`
	Sinks             []SinkStatus         `json:"sinks"`
	Logs              []LogStatus          `json:"logs"`
	Nodes             []NodeStatus         `json:"nodes"`
	HotShardKeys      []change.HotShardKey `json:"hot_shard_keys"`
	// Verification is the durable progress of the verification behind the copy, or nil if none is in progress.
	Verification *VerifyProgress `json:"verification"`
	// LastVerify is nil if no verify has finished since the last start or rebuild.
	LastVerify     *VerifySummary         `json:"last_verify"`
	Cutover        Safety                 `json:"cutover"`
	Rollback       Safety                 `json:"rollback"`
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	// OutdatedNodes keep ClusterVersion from rising: they run an older release, or are down.
	OutdatedNodes []string `json:"outdated_nodes"`
	// SavedWrites names each node and directory with files of writes that a repair has discarded.
	SavedWrites []string `json:"saved_writes,omitempty"`
	// Queries has only the most frequent refused shapes. It is nil if the cluster has no proxy.
	Queries *QueryReport `json:"queries,omitempty"`
	// Problems lists what is wrong now: dead nodes, unreachable stores, halted streams.
	Problems []string `json:"problems"`
	// Events is the end of the audit log, oldest first.
	Events []Event `json:"events"`
}

// CopyStatus is the progress of the copy, or of the repair or rebuild in progress.
type CopyStatus struct {
	IsComplete bool    `json:"complete"`
	IsPaused   bool    `json:"paused"`
	Fraction   float64 `json:"fraction"`
	// CopiedRowCount counts each row once. After a failure or a change of the coordinator it is Fraction of the table's rows.
	// RecopiedRowCount is the coordinator's rows that repaired a gap, or whose range was read before.
	CopiedRowCount   int64   `json:"copied_row_count"`
	RecopiedRowCount int64   `json:"recopied_row_count"`
	RowsPerSecond    float64 `json:"rows_per_second"`
	ETASeconds       float64 `json:"eta_seconds"`
	// RowsPerSecondLimit is the throttle, or 0.
	RowsPerSecondLimit int64 `json:"rows_per_second_limit"`
	// Node coordinates the copy.
	Node string `json:"node"`
}

// ShardStatus is one shard's write side, and the lag of its slowest sink.
type ShardStatus struct {
	Shard      int     `json:"shard"`
	WriteSide  string  `json:"write_side"`
	Epoch      uint32  `json:"epoch"`
	IsFenced   bool    `json:"fenced"`
	LagSeconds float64 `json:"lag_seconds"`
}

// SinkStatus is one copy: "total", "shard/N", "search/N" or "copy/NAME".
type SinkStatus struct {
	Name        string            `json:"name"`
	IsComplete  bool              `json:"complete"`
	IsPaused    bool              `json:"paused"`
	LagSeconds  float64           `json:"lag_seconds"`
	RejoinCount int               `json:"rejoin_count"`
	Error       string            `json:"error,omitempty"`
	Statistics  change.Statistics `json:"statistics"`
}

// LogStatus is one change log and its reader.
type LogStatus struct {
	Name string `json:"name"`
	Head uint64 `json:"head"`
	// ReaderNode holds the reader's lease.
	ReaderNode string `json:"reader_node"`
	SpoolBytes int64  `json:"spool_bytes"`
	// TailedCount is the number of records that the reader has read since it started.
	TailedCount uint64 `json:"tailed_count"`
	// RetentionMarginSeconds is how long the slowest sink could stand still, at the current write rate,
	// before the log drops a record that it needs. It is nil while nothing is written.
	RetentionMarginSeconds *float64 `json:"retention_margin_seconds"`
}

// NodeStatus is one process as the controller sees it.
type NodeStatus struct {
	Name         string   `json:"name"`
	Roles        []string `json:"roles"`
	Address      string   `json:"address"`
	IsAlive      bool     `json:"alive"`
	IsDraining   bool     `json:"draining"`
	ReplicaCount int      `json:"replica_count"`
	// LeaseCount is the number of log readers and coordinators that the node is assigned. It is 0 unless the split is started.
	LeaseCount int `json:"lease_count"`
	// Leads names the groups that the node leads.
	Leads []string `json:"leads"`
}

// Safety says whether an operation would be allowed now.
type Safety struct {
	IsSafe bool   `json:"safe"`
	Reason string `json:"reason,omitempty"`
}

// VerifySummary is the recorded result of a verify.
type VerifySummary struct {
	Time            time.Time `json:"time"`
	HasPassed       bool      `json:"passed"`
	RowCount        int64     `json:"row_count"`
	DifferenceCount int64     `json:"difference_count"`
	RepairedCount   int64     `json:"repaired_count"`
	Seconds         float64   `json:"seconds"`
	// FirstDifference names a row that still differs, with its shard and copy. It needs cluster version 4.
	FirstDifference string `json:"first_difference,omitempty"`
}

// Event is an entry of the audit log.
type Event struct {
	Time time.Time `json:"time"`
	// Principal is the name of the operator's token, or "controller".
	Principal string `json:"principal"`
	Action    string `json:"action"`
	Detail    string `json:"detail,omitempty"`
}
