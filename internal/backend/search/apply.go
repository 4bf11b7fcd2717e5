package search

import (
	"context"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// Apply implements replication.StateMachine.
func (p *partition) Apply(commands []replication.Command, lastIndex uint64) error {
	if err := p.applyCommands(commands, lastIndex); err != nil {
		p.stop(fmt.Errorf("search/%d stopped: %w", p.number, err))
		return context.Cause(p.ctx)
	}
	return nil
}

// decodedCommand is the part of applying a command that needs no mutex.
type decodedCommand struct {
	message wire.Message
	file    *segmentFile
}

func (p *partition) applyCommands(commands []replication.Command, lastIndex uint64) (err error) {
	decoded := make([]decodedCommand, len(commands))
	// An attachment is opened before the commands ahead of it are applied, so their starts are followed here.
	layout, generation := p.layout.Load(), p.getSplitGeneration()
	for i := range commands {
		// The leader decoded the command before it proposed it, so a failure here is damage or a newer format.
		if decoded[i].message, err = decodeCommand(commands[i].Data); err != nil {
			return fmt.Errorf("decode a command at or before log index %d: %w", lastIndex, err)
		}
		if reset, isReset := decoded[i].message.(*change.Reset); isReset && reset.Action == change.ActionStart {
			if next, err := deriveLayout(layout, reset.Migrations); err == nil && reset.Generation > generation {
				layout, generation = next, reset.Generation
			}
		}
		// A chunk of another generation is rejected, and may have another layout.
		chunk, isChunk := decoded[i].message.(*change.Chunk)
		if path := commands[i].AttachmentPath; path != "" && isChunk && chunk.Generation == generation {
			if decoded[i].file, err = p.directory.linkSegmentFile(path, layout); err != nil {
				return err
			}
			defer decoded[i].file.release()
		}
	}
	if err := p.prefetcher.prefetchKeys(p, decoded); err != nil {
		return err
	}
	var needsFlush bool
	err = p.runLocked(func() error {
		for i := range commands {
			commands[i].Result, commands[i].Err = p.applyCommand(decoded[i])
			p.floorSchedule.Hold.RecordResult(commands[i].Err)
		}
		p.prefetcher.addDiskReads(p.index.reader.TakeDiskUsage().ReadCount)
		p.appliedIndex = lastIndex
		p.publishChange()
		needsFlush = p.index.hasFlushBacklog()
		return nil
	})
	if err != nil || !needsFlush {
		return err
	}
	start := time.Now()
	defer func() { p.engine.metrics.stallSeconds.Add(time.Since(start).Seconds()) }()
	return p.waitUntil(context.Background(), func() bool { return !p.index.hasFlushBacklog() })
}

func (p *partition) getSplitGeneration() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state.GetLifecycle().SplitGeneration
}

// applyCommand returns the proposer's answer. A command that fails has changed nothing.
func (p *partition) applyCommand(command decodedCommand) ([]byte, error) {
	switch message := command.message.(type) {
	case *change.Join:
		result, err := p.state.ApplyJoin(message)
		return wire.Marshal(&result), err
	case *change.Batch:
		result, err := p.applyBatch(message)
		return wire.Marshal(&result), err
	case *change.Chunk:
		return nil, p.applyChunk(message, command.file)
	case *change.Patch:
		return nil, p.state.ApplyPatch(message, func(row *change.Row, replaces func(change.Version) bool) {
			if replaces(p.index.getVersion(row.Key)) {
				p.index.putRow(*row)
			}
		})
	case *change.Reset:
		return nil, p.applyReset(message)
	case *change.Restart:
		p.applyRestart(message)
	case *change.Amendment:
		_, err := p.state.ApplyAmendment(message)
		return nil, err
	case *versionList:
		p.applyCollection(*message)
	}
	return nil, nil
}

// applyRestart ignores a Restart of cluster version 2 on a partition without cursors, as the release that logged it did.
// Otherwise a replica that replays the entry would change its revisions, and reject chunks that its peers have applied.
// The upgrade from that release restarts every node, so a Restart with HasNoExemption precedes the next read.
func (p *partition) applyRestart(restart *change.Restart) {
	if restart.HasNoExemption || len(p.state.Cursors) > 0 {
		p.state.ApplyRestart(restart)
	}
}

func (p *partition) applyBatch(batch *change.Batch) (change.BatchResult, error) {
	changeCount := 0
	defer func() { p.engine.metrics.changes.Add(float64(changeCount)) }()
	return p.state.ApplyBatch(batch, func(record *change.Record) {
		if record.IsRow() {
			changeCount++
			p.index.putRow(record.ToRow())
		}
	})
}

func (p *partition) applyChunk(chunk *change.Chunk, file *segmentFile) error {
	isNew, err := p.state.ApplyChunk(chunk)
	if isNew && file != nil {
		for _, copied := range file.segments {
			p.index.addCopiedSegment(newSegmentPart(file, copied, nil))
		}
		p.mergeSignal.Notify()
	}
	return err
}

func (p *partition) applyCollection(limits versionList) {
	collectible := map[int]change.Version{}
	for _, limit := range limits {
		if shard := p.state.FindShard(limit.Shard); shard != nil {
			collectible[limit.Shard] = p.state.RaiseFloor(shard, limit.Version)
		}
	}
	p.index.collectTombstones(collectible)
	p.mergeSignal.Notify()
}
