//go:build !linux

package rpc

import "context"

// poller leaves every connection to the Go runtime.
type poller struct{}

func newPoller() *poller            { return nil }
func (*poller) run(context.Context) {}
func (*poller) adopt(*socket)       {}
func (*poller) close()              {}
