package localcluster

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// SetDiskFull sets a running node's file size limit to 0, or lifts it. The kernel then refuses each write to a file,
// as on a full disk, and that needs neither privileges nor a test build.
func (c *Cluster) SetDiskFull(name string, isFull bool) error {
	pid := c.FindNode(name).PID
	if _, isServer := c.findServer(name); isServer || pid <= 0 || !c.IsRunning(name) {
		return fmt.Errorf("%s is not a running tablesplit node", name)
	}
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return err
	}
	if limit.Cur = limit.Max; isFull {
		limit.Cur = 0
	}
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
