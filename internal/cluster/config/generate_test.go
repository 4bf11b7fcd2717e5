package config

import (
	"fmt"
	"testing"
)

func TestSearchPartitionsFollowTheClusterSize(t *testing.T) {
	for _, test := range []struct{ hostCount, given, expected int }{{12, 0, 8}, {25, 0, 32}, {25, 4, 4}} {
		var hosts []Host
		for i := range test.hostCount {
			hosts = append(hosts, Host{Name: fmt.Sprint("db", i)})
		}
		nodes := must(LayOutHostNodes(hosts, HostLayout{DefaultBasePort, "data"}))
		options := GenerateOptions{Directory: t.TempDir(), TLS: true, Nodes: nodes, SearchPartitions: test.given}
		generated := must(Generate(options))
		if actual := must(Load(generated.Path)).SearchPartitions; actual != test.expected {
			t.Errorf("%+v has %d partitions", test, actual)
		}
	}
}
