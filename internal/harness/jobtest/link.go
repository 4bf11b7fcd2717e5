package jobtest

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const linkLatency = 3 * time.Millisecond

// Hook is called before a call through a Link, whose result is the hook's error unless that is nil.
// The method is that of the change interface, or for Compare the replica's name.
type Hook func(ctx context.Context, method string) error

// Link is a store behind a simulated network.
type Link struct {
	*memorystore.Store
	// LacksRowVersions makes comparisons carry no row versions, as those of a database do.
	LacksRowVersions bool
	// ScannedRowCount counts the rows that Scan and ReadRows returned.
	ScannedRowCount atomic.Int64
	hook            atomic.Pointer[Hook]
}

// SetHook replaces the hook. Nil removes it.
func (l *Link) SetHook(hook Hook) { l.hook.Store(&hook) }

// Hang is the Hook of a store that never answers.
func Hang(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func (l *Link) begin(ctx context.Context, method string) error {
	if hook := l.hook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(ctx, method); err != nil {
			return err
		}
	}
	return wait.SleepOrFail(ctx, linkLatency)
}

// GetState implements change.Sink.
func (l *Link) GetState(ctx context.Context) (*change.State, error) {
	if err := l.begin(ctx, "GetState"); err != nil {
		return nil, err
	}
	return l.Store.GetState(ctx)
}

// Apply implements change.Sink.
func (l *Link) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	if err := l.begin(ctx, "Apply"); err != nil {
		return change.BatchResult{}, err
	}
	return l.Store.Apply(ctx, batch)
}

// Repair implements change.Sink.
func (l *Link) Repair(ctx context.Context, patch *change.Patch) error {
	if err := l.begin(ctx, "Repair"); err != nil {
		return err
	}
	return l.Store.Repair(ctx, patch)
}

// HasRowVersions implements change.Source.
func (l *Link) HasRowVersions() bool { return !l.LacksRowVersions }

// Scan implements change.Source.
func (l *Link) Scan(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	if err := l.begin(ctx, "Scan"); err != nil {
		return change.ScanResult{}, err
	}
	return l.Store.Scan(ctx, scan, func(rows []change.Row) error {
		l.ScannedRowCount.Add(int64(len(rows)))
		return receive(rows)
	})
}

// ReadRows implements change.Source.
func (l *Link) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	if err := l.begin(ctx, "ReadRows"); err != nil {
		return nil, err
	}
	l.ScannedRowCount.Add(int64(len(keys)))
	return l.Store.ReadRows(ctx, keys)
}

// NewChunkWriter implements change.Sink.
func (l *Link) NewChunkWriter() change.ChunkWriter { return linkedWriter{l.Store.NewChunkWriter(), l} }

type linkedWriter struct {
	change.ChunkWriter
	link *Link
}

func (w linkedWriter) Commit(ctx context.Context, chunk *change.Chunk) error {
	if err := w.link.begin(ctx, "Commit"); err != nil {
		return err
	}
	return w.ChunkWriter.Commit(ctx, chunk)
}

// ListReplicas implements change.Sink.
func (l *Link) ListReplicas() []change.Replica {
	var replicas []change.Replica
	for _, replica := range l.Store.ListReplicas() {
		replicas = append(replicas, linkedReplica{replica, l})
	}
	return replicas
}

type linkedReplica struct {
	change.Replica
	link *Link
}

func (r linkedReplica) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	if err := r.link.begin(ctx, r.Name()); err != nil {
		return change.ComparisonResult{}, err
	}
	return r.Replica.Compare(ctx, comparison, func(page []change.Fingerprint) error {
		if r.link.LacksRowVersions {
			for i := range page {
				page[i].Version = change.Version{Epoch: change.InitialEpoch}
			}
		}
		return emit(page)
	})
}
