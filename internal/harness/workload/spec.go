// Package workload defines the workload file format and generates its open-loop
// load through the public client package.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// Spec is a workload file. docs/workloads.md describes each key.
type Spec struct {
	Seed               uint64        `yaml:"seed"`
	Rows               int           `yaml:"rows"`
	Shards             int           `yaml:"shards"`
	RowBytes           RowBytes      `yaml:"row_bytes"`
	Compressibility    float64       `yaml:"compressibility"`
	Accounts           Accounts      `yaml:"accounts"`
	KeyDistribution    string        `yaml:"key_distribution"`
	Clients            int           `yaml:"clients"`
	WritesPerSecond    float64       `yaml:"writes_per_second"`
	Mix                Mix           `yaml:"mix"`
	RowSelection       RowSelection  `yaml:"row_selection"`
	Burst              Burst         `yaml:"burst"`
	ReadsPerSecond     float64       `yaml:"reads_per_second"`
	SearchesPerSecond  float64       `yaml:"searches_per_second"`
	SourceLogRetention time.Duration `yaml:"source_log_retention"`
	Steps              []Step        `yaml:"steps"`
	Faults             []Fault       `yaml:"faults"`

	// HasGeneratedRows means that the source computes its first Rows rows, so that nothing is preloaded.
	HasGeneratedRows bool `yaml:"generated_rows"`
	// Baseline is how long the load runs before the first step.
	Baseline time.Duration `yaml:"baseline"`
	// StepTimeout bounds each step.
	StepTimeout time.Duration `yaml:"step_timeout"`
	// ExternalFaults is the time from the start of the load during which another program injects faults.
	ExternalFaults time.Duration `yaml:"external_faults"`
	// ClientTimeout bounds each request, with the client's own retries.
	ClientTimeout time.Duration `yaml:"client_timeout"`
	// ResendShare is the fraction of writes that are repeated with their idempotency key.
	ResendShare  float64       `yaml:"resend_share"`
	SQLClients   *SQLClients   `yaml:"sql_clients"`
	Cluster      Cluster       `yaml:"cluster"`
	RandomFaults *RandomFaults `yaml:"random_faults"`
	Expect       Expect        `yaml:"expect"`
}

// RowBytes is a log-normal distribution of row sizes, capped at Max.
type RowBytes struct {
	Mean int `yaml:"mean"`
	Max  int `yaml:"max"`
}

// Accounts is the distribution of rows over shard keys.
type Accounts struct {
	Count    int     `yaml:"count"`
	Zipf     float64 `yaml:"zipf"`
	HotShare float64 `yaml:"hot_share"`
}

// Mix is the fraction of writes of each type.
type Mix struct {
	Insert   float64 `yaml:"insert"`
	Update   float64 `yaml:"update"`
	Delete   float64 `yaml:"delete"`
	Reinsert float64 `yaml:"reinsert"`
}

// RowSelection is the distribution of updates, deletes and reads over rows.
type RowSelection struct {
	RecentShare float64 `yaml:"recent_share"`
	HotRows     int     `yaml:"hot_rows"`
	HotRowShare float64 `yaml:"hot_row_share"`
}

// Burst multiplies the write rate by Factor for the last Length of each period Every.
type Burst struct {
	Factor float64       `yaml:"factor"`
	Every  time.Duration `yaml:"every"`
	Length time.Duration `yaml:"length"`
}

// Expect holds bounds that a scenario adds to the validity rules. Zero means no bound.
type Expect struct {
	// MinCopyDuration shows that the copy outlasted the log's retention.
	MinCopyDuration time.Duration `yaml:"min_copy_duration"`
	// Repair requires that a sink fell behind both log and spool and was repaired.
	Repair bool `yaml:"repair"`
	// MaxRecopiedShare bounds the rows transferred again, as a fraction of Spec.Rows.
	MaxRecopiedShare *float64 `yaml:"max_recopied_share"`
	// MaxSourceLogBytes bounds the source's change log throughout the run.
	MaxSourceLogBytes config.ByteSize `yaml:"max_source_log_bytes"`
	// MaxNodeRSSBytes bounds the resident memory of every node.
	MaxNodeRSSBytes config.ByteSize `yaml:"max_node_rss_bytes"`
	// MaxWriteStall bounds the write latency during faults as well.
	MaxWriteStall time.Duration `yaml:"max_write_stall"`
}

// NewDefaultSpec returns the values of workloads/reference.yaml.
func NewDefaultSpec() Spec {
	return Spec{
		Seed:               1,
		Rows:               8_000_000,
		Shards:             64,
		RowBytes:           RowBytes{Mean: 750, Max: 4096},
		Compressibility:    0.5,
		Accounts:           Accounts{Count: 100_000, Zipf: 1.1},
		KeyDistribution:    SequentialKeys,
		Clients:            300,
		WritesPerSecond:    40_000,
		Mix:                Mix{Insert: 0.20, Update: 0.75, Delete: 0.05},
		RowSelection:       RowSelection{RecentShare: 0.8},
		Burst:              Burst{Factor: 1},
		ReadsPerSecond:     4000,
		SearchesPerSecond:  200,
		SourceLogRetention: 6 * time.Hour,
		Steps: []Step{
			{Name: StepCopy}, {Name: StepVerify}, {Name: StepCutover}, {Name: StepWait, Duration: 20 * time.Second},
			{Name: StepRollback}, {Name: StepVerify}, {Name: StepCutover},
		},
		Faults:        []Fault{},
		Baseline:      5 * time.Second,
		StepTimeout:   time.Hour,
		ClientTimeout: 10 * time.Second,
		ResendShare:   0.005,
	}
}

// Load reads and validates the workload file at path.
func Load(path string) (*Spec, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	spec, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return spec, nil
}

// Parse decodes and validates a workload. Omitted keys keep their defaults, and an unknown key is an error.
func Parse(data []byte) (*Spec, error) {
	spec := NewDefaultSpec()
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	if err := decoder.Decode(&spec); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	return &spec, nil
}
