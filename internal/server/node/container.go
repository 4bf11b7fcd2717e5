package node

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// fitToContainer returns the budget of self: configured, or two thirds of the memory limit of the process's cgroup if
// that is less. The page cache counts toward the limit, and gets the other third. root is the file system's root.
func fitToContainer(configured config.ByteSize, self *config.Node, root fs.FS) config.ByteSize {
	return min(configured, max(config.ByteSize(readMemoryLimit(root)/3*2), self.GetMinMemory()))
}

// readMemoryLimit returns the lowest limit of the process's cgroup and its visible ancestors, or math.MaxInt64.
// A container may see its own cgroup as the root of the hierarchy.
func readMemoryLimit(root fs.FS) int64 {
	lowest := int64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		// The fields are the hierarchy's id, its controllers (none in version 2) and the cgroup's path.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		hierarchy, limitName := "sys/fs/cgroup", "memory.max"
		if len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), "memory") {
			hierarchy, limitName = "sys/fs/cgroup/memory", "memory.limit_in_bytes"
		} else if len(fields) != 3 || fields[1] != "" {
			continue
		}
		for group, child := path.Join("/", fields[2]), ""; group != child; group, child = path.Dir(group), group {
			text, _ := fs.ReadFile(root, path.Join(hierarchy, group, limitName))
			if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}
