package workload

import "github.com/tablesplit/tablesplit/internal/cluster/config"

// Cluster holds the settings of a fresh local cluster. Zero means the default.
type Cluster struct {
	// Nodes is the number of nodes of each role.
	Nodes            map[config.Role]int `yaml:"nodes"`
	SearchPartitions int                 `yaml:"search_partitions"`
	// Limits has the keys of cluster.yaml. Spec.SourceLogRetention sets its LogRetention.
	config.Limits `yaml:",inline"`
}
