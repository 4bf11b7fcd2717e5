//go:build !linux

package localcluster

import "errors"

// SetDiskFull needs Linux's prlimit.
func (c *Cluster) SetDiskFull(string, bool) error { return errors.ErrUnsupported }
