package verify

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// A patch makes a sink equal to the write side, even if it is the write side that has lost a write. The sink may then
// have the last copy, so Topology.SaveWrites gets the write before the sink gets the patch (R15).

// saveDiscardedWrites saves what patch would discard on the targets of suspectsByKey. A target for which that fails is
// recorded as failed, and so gets no patch.
func (p *patcher) saveDiscardedWrites(ctx context.Context, patch *change.Patch, suspectsByKey map[string][]suspect) {
	// Before version 4 a node may lack change.RowReplica.ReadStoredRows, and the repair would never end.
	if p.topology.SaveWrites == nil || !p.topology.Version.IsActive(clusterversion.V4) {
		return
	}
	// atRisk has the rows of patch that may replace a write of the view's replica, and missing those that it lacks.
	atRisk, missing := map[*replicaView][]change.Row{}, map[*change.Target][]change.Row{}
	for _, row := range patch.Rows {
		for _, s := range suspectsByKey[string(row.Key)] {
			switch target := s.view.target; {
			case p.isUndoingLostDelete(&s, &row):
				missing[target] = append(missing[target], change.Row{Shard: row.Shard, Key: row.Key, Deleted: true})
			case p.mayDiscardWrite(&s, &row):
				atRisk[s.view] = append(atRisk[s.view], row)
			}
		}
	}
	var saves sync.WaitGroup
	startSave := func(target *change.Target, save func(context.Context) error) {
		saves.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, p.timeout)
			defer cancel()
			if p.hasFailed(target) {
				return
			}
			if err := save(ctx); err != nil {
				p.recordFailure(target, fmt.Errorf("save what a repair of %s would discard: %w", target.Name, err))
			}
		})
	}
	for view, rows := range atRisk {
		startSave(view.target, func(ctx context.Context) error {
			return p.saveReplacedRows(ctx, view, patch.Snapshots, rows)
		})
	}
	for target, rows := range missing {
		startSave(target, func(ctx context.Context) error {
			_, err := p.topology.SaveWrites(&change.SavedWrites{Target: target, Rows: rows, IsUncertain: true})
			return err
		})
	}
	saves.Wait()
}

// isUndoingLostDelete reports whether row returns to a sink that had it, and so has deleted it since, before the write
// side lost commits. The sink's own tombstone may be collected.
func (p *patcher) isUndoingLostDelete(s *suspect, row *change.Row) bool {
	state := p.staleStates[s.view.target]
	if state == nil || row.Deleted || s.view.replica == nil || s.actual.row != nil {
		return false
	}
	shard := state.FindShard(row.Shard)
	if !shard.CopiedBeforeLoss.Contains(row.Key) {
		return false
	}
	return !p.topology.GetStore(p.getOwner(s)).HasRowVersions() || !shard.Recovery.CompleteThrough.Less(row.Version)
}

// mayDiscardWrite reports whether row deletes a row of the sink, or replaces it with an earlier version.
//
// A sink that has missed changes is expected to have deleted rows. Those are saved only from a table that has been the
// write side: the application has had no other copy of what it wrote there.
func (p *patcher) mayDiscardWrite(s *suspect, row *change.Row) bool {
	target := s.view.target
	if state := p.staleStates[target]; state != nil {
		if target.Log == change.NoLog || state.FindShard(row.Shard).Epoch == change.InitialEpoch {
			return false
		}
	}
	if s.actual.row == nil {
		return row.Deleted && s.view.replica == nil // The owner's replicas dispute the key, and the sink was not read.
	}
	return row.Deleted || !s.view.ignoreVersions && row.Version.Less(s.actual.row.Version)
}

// saveReplacedRows saves the rows of the view's replica that patchRows, which are in key order, would discard.
func (p *patcher) saveReplacedRows(
	ctx context.Context, view *replicaView, snapshots []change.Snapshot, patchRows []change.Row,
) error {
	snapshots = rangejob.FilterSnapshots(snapshots, view.target.Shards)
	// The stream then has delivered each delete that was logged.
	if err := p.waitForSink(ctx, view.target, snapshots); err != nil {
		return err
	}
	keys := make([][]byte, len(patchRows))
	for i := range patchRows {
		keys[i] = patchRows[i].Key
	}
	stored, err := p.readStoredRows(ctx, view, keys)
	if err != nil {
		return err
	}
	stored = slices.DeleteFunc(stored, func(row change.Row) bool {
		index, _ := slices.BinarySearchFunc(keys, row.Key, bytes.Compare)
		return !isDiscardedBy(&row, &patchRows[index], snapshots)
	})
	if len(stored) == 0 {
		return nil
	}
	writes := &change.SavedWrites{Target: view.target, Rows: stored, IsUncertain: p.staleStates != nil}
	location, err := p.topology.SaveWrites(writes)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i := range stored {
		p.saved.add(string(stored[i].Key), location)
	}
	return nil
}

// isDiscardedBy reports whether patchRow deletes stored, or is an earlier version of it that the write side still has
// at a snapshot above stored.
func isDiscardedBy(stored, patchRow *change.Row, snapshots []change.Snapshot) bool {
	if patchRow.Deleted {
		return true
	}
	return patchRow.Version.Less(stored.Version) && slices.ContainsFunc(snapshots, func(snapshot change.Snapshot) bool {
		return snapshot.Shard == stored.Shard && !snapshot.Low.Less(stored.Version)
	})
}

// waitForSink waits until target has passed snapshots. With onlySaves it gives up after maxCatchUpTime.
func (p *patcher) waitForSink(ctx context.Context, target *change.Target, snapshots []change.Snapshot) error {
	if !p.onlySaves {
		_, err := target.Sink.WaitState(ctx, change.ListTargets(snapshots))
		return err
	}
	waitContext, cancel := context.WithTimeout(ctx, maxCatchUpTime)
	defer cancel()
	_, _ = target.Sink.WaitState(waitContext, change.ListTargets(snapshots)) // A sink that is behind only saves more.
	return ctx.Err()
}

// readStoredRows reads the view's replica. A stale sink's replicas stand for each other, so any of them will do.
func (p *patcher) readStoredRows(ctx context.Context, view *replicaView, keys [][]byte) (rows []change.Row, err error) {
	replicas := []change.Replica{view.replica}
	if p.staleStates != nil {
		replicas = orderReplicas(view.target.Sink, p.keyRange)
	}
	err = p.tryReplicas(ctx, len(replicas), func(ctx context.Context, index int) (err error) {
		reader, isReadable := replicas[index].(change.RowReplica)
		if !isReadable {
			return failure.New(failure.Internal, "replica %s cannot return its rows", replicas[index].Name())
		}
		rows, err = reader.ReadStoredRows(ctx, keys)
		return err
	})
	return rows, err
}

// savedRows is what the patchers of one task have saved.
type savedRows struct {
	keys     map[string]bool
	location string
}

func (s *savedRows) add(key, location string) {
	if s.keys == nil {
		s.keys = map[string]bool{}
	}
	s.keys[key], s.location = true, location
}

func (s *savedRows) getFindings() Findings {
	if len(s.keys) == 0 {
		return Findings{}
	}
	return Findings{SavedCount: int64(len(s.keys)), SavedLocations: []string{s.location}}
}
