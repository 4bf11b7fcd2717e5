package rowstore

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// uncheckedMarker exists from the first open of a directory without an integrity.Record until peerChecks is empty.
const uncheckedMarker = "UNCHECKED"

// peerChecks has the tables that serve no row until they have been compared with their other replicas (R15).
//
// The first release kept no integrity.Record, and Pebble takes a damaged manifest for one that a crash interrupted.
// The Raft log reveals or replays what the live layer loses that way. Only a peer knows what the base layer has lost.
type peerChecks struct {
	mutex  sync.Mutex
	tables map[uint32]*table
	// isMarked means that uncheckedMarker exists.
	isMarked bool
}

// markUnrecordedStorage precedes the open of the layers, which records their manifests as they are.
func (e *Engine) markUnrecordedStorage() error {
	fs, path := e.options.FS, e.getPath(uncheckedMarker)
	if e.record.IsEmpty() && fsutil.Exists(fs, e.getPath("base")) {
		marker, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(marker.Sync(), marker.Close(), fsutil.SyncDirectory(fs, e.options.Directory)); err != nil {
			return err
		}
	}
	e.peerChecks.tables, e.peerChecks.isMarked = map[uint32]*table{}, fsutil.Exists(fs, path)
	return nil
}

// add registers a table that is being opened, if it may have base rows from before the marker.
func (c *peerChecks) add(t *table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isMarked && (t.baseRowCount > 0 || t.IsPartial()) {
		c.tables[t.id] = t
		t.isUnchecked.Store(true)
	}
}

func (c *peerChecks) remove(group uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t := c.tables[group]; t != nil {
		t.isUnchecked.Store(false)
	}
	delete(c.tables, group)
}

// ListUncheckedGroups returns the sorted groups whose replicas wait for AcceptGroup.
func (e *Engine) ListUncheckedGroups() []uint32 {
	e.peerChecks.mutex.Lock()
	defer e.peerChecks.mutex.Unlock()
	return slices.Sorted(maps.Keys(e.peerChecks.tables))
}

// AcceptGroup lets the group's replica serve, after a comparison with its peers.
func (e *Engine) AcceptGroup(group uint32) { e.peerChecks.remove(group) }

// FinishPeerChecks makes the comparisons count after a restart, unless one is pending.
// Call it only after every stored replica has been opened.
func (e *Engine) FinishPeerChecks() error {
	c := &e.peerChecks
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isMarked || len(c.tables) > 0 {
		return nil
	}
	c.isMarked = false
	return fsutil.Remove(e.options.FS, e.getPath(uncheckedMarker))
}

// checkServes returns Unavailable if the table is unchecked, and the answer to method depends on its rows.
// A comparison is served, because all replicas can be unchecked at once.
func (t *table) checkServes(method string) error {
	if !t.isUnchecked.Load() {
		return nil
	}
	switch method {
	case change.MethodWrite, change.MethodWriteBatch, change.MethodRead, change.MethodExport, methodScan, methodReadRows:
		return failure.New(failure.Unavailable,
			"the replica of %s is from the first release, and is being compared with its peers", routing.FormatGroup(t.id))
	default:
		return nil
	}
}
