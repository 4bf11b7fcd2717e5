package node

import (
	"testing"
	"testing/fstest"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestBudgetFitsTheContainer(t *testing.T) {
	const configured, limit, fitted = 2 << 30, "1610612736\n", 1 << 30
	for name, test := range map[string]struct {
		membership, path, limit string
		expected                config.ByteSize
	}{
		"no cgroup":       {"", "memory.max", limit, configured},
		"no limit":        {"0::/\n", "memory.max", "max\n", configured},
		"ample limit":     {"0::/\n", "memory.max", "8589934592\n", configured},
		"own namespace":   {"0::/\n", "memory.max", limit, fitted},
		"parent's limit":  {"0::/pod/node\n", "pod/memory.max", limit, fitted},
		"sibling's limit": {"0::/pod/node\n", "pod/other/memory.max", limit, configured},
		"version 1":       {"5:cpu:/\n4:memory:/docker/1\n0::/\n", "memory/memory.limit_in_bytes", limit, fitted},
		"tiny limit":      {"0::/\n", "memory.max", "1048576\n", 256 << 20},
	} {
		root := fstest.MapFS{
			"proc/self/cgroup":           {Data: []byte(test.membership)},
			"sys/fs/cgroup/" + test.path: {Data: []byte(test.limit)},
		}
		self := &config.Node{Roles: []config.Role{config.RoleSource}}
		if actual := fitToContainer(configured, self, root); actual != test.expected {
			t.Errorf("%s: the budget is %s, expected %s", name, actual, test.expected)
		}
	}
}
