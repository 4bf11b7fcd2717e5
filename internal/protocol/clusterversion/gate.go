// Package clusterversion says which commands and formats every node of a cluster can read.
//
// A new command, field or format is produced only once its version is active. Ask the Gate where the value originates,
// and never while applying a replicated command: replicas learn of a new version at different points of their logs.
package clusterversion

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Version is a cluster version. It never falls.
type Version uint32

// The cluster versions. The data of versions 1 and 2 still opens, but their nodes and clients cannot connect.
const (
	V3 Version = iota + 3
	V4
	V5

	// Oldest is the lowest version whose release can run beside this one. Its commands and formats need no Gate.
	Oldest = V3
	// Newest is the highest version that this binary supports.
	Newest = V5
)

// Gate is one process's knowledge of the cluster version. It can be behind the controller's, and never ahead.
// A nil Gate is at Newest, for a store or a test that runs outside a cluster.
type Gate struct {
	active  atomic.Uint32
	persist func(Version) error

	mutex sync.Mutex
	// raised is closed and replaced when active rises.
	raised chan struct{}
}

// NewGate returns a Gate at the active version. persist, unless nil, records each higher version before it takes effect.
func NewGate(active Version, persist func(Version) error) *Gate {
	gate := &Gate{persist: persist, raised: make(chan struct{})}
	gate.active.Store(uint32(active))
	return gate
}

// GetActive returns the active version. It costs one atomic load.
func (g *Gate) GetActive() Version {
	if g == nil {
		return Newest
	}
	return Version(g.active.Load())
}

// IsActive reports whether every node reads the commands and formats of version.
func (g *Gate) IsActive(version Version) bool { return g.GetActive() >= version }

// Require returns Refused, with a message for the operator that names operation, unless version is active.
func (g *Gate) Require(version Version, operation string) error {
	if active := g.GetActive(); active < version {
		return failure.New(failure.Refused,
			"%s needs cluster version %d, and the cluster is at version %d: upgrade the nodes that `tablesplit status` lists, "+
				"and drain those that are gone for good",
			operation, version, active)
	}
	return nil
}

// WaitUntilActive returns nil once version is active, or the error of ctx.
func (g *Gate) WaitUntilActive(ctx context.Context, version Version) error {
	for g != nil {
		g.mutex.Lock()
		raised, isActive := g.raised, g.IsActive(version)
		g.mutex.Unlock()
		if isActive {
			break
		}
		select {
		case <-raised:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Raise activates version, which the controller must have committed. A version that is active already has no effect.
func (g *Gate) Raise(version Version) error {
	if version > Newest {
		return fmt.Errorf("the cluster is at version %d, and this release supports up to version %d", version, Newest)
	}
	if g.IsActive(version) {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.IsActive(version) {
		return nil
	}
	if g.persist != nil {
		if err := g.persist(version); err != nil {
			return fmt.Errorf("record cluster version %d: %w", version, err)
		}
	}
	g.active.Store(uint32(version))
	close(g.raised)
	g.raised = make(chan struct{})
	return nil
}
