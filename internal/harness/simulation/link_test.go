package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// link is one process's connection to one store. It implements change.Store over the simulated network.
type link struct {
	world    *world
	process  *process
	node     *node
	nameHash uint64
}

// exclusiveLink is a link whose log serves one Tail at a time.
type exclusiveLink struct {
	*link
	tailCount atomic.Int32
}

func (*exclusiveLink) HasExclusiveTail() {}

func (l *exclusiveLink) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	defer l.tailCount.Add(-1)
	if l.tailCount.Add(1) > 1 {
		l.world.reportViolation("%s opened a second tail on the exclusive log %s", l.process.name, l.node.name)
	}
	return l.link.Tail(ctx, after, receive)
}

func (w *world) newLink(p *process, n *node) *link {
	return &link{world: w, process: p, node: n, nameHash: xxh3.HashStringSeed(p.name+" "+n.name, w.seed)}
}

// newTopology returns the topology as p sees it.
func (w *world) newTopology(p *process) *change.Topology {
	var stores []change.Store
	var partitions []change.Sink
	for _, n := range w.nodes {
		switch link := w.newLink(p, n); {
		case n.target.Log == change.NoLog:
			partitions = append(partitions, link)
		case w.profile.hasExclusiveLogs:
			stores = append(stores, &exclusiveLink{link: link})
		default:
			stores = append(stores, link)
		}
	}
	return change.NewTopology(stores[0], stores[1:], partitions)
}

// copyMessage passes message through its codec, and returns the copy and the encoding.
func copyMessage[T any, P interface {
	*T
	wire.Message
}](message P) (P, []byte) {
	encoded, decoded := wire.Marshal(message), P(new(T))
	if err := wire.Unmarshal(encoded, decoded); err != nil {
		panic(err)
	}
	return decoded, encoded
}

func encodeList[T any, P interface {
	*T
	wire.Message
}](list []T) []byte {
	var out wire.Writer
	wire.EncodeList[T, P](&out, list)
	return out.Buffer
}

func sendCommand(ctx context.Context, l *link, method string, argument []byte, serve func(context.Context) error) error {
	_, err := sendWrite(ctx, l, method, argument, func(ctx context.Context) (struct{}, error) { return struct{}{}, serve(ctx) })
	return err
}

func (l *link) GetState(ctx context.Context) (*change.State, error) { return l.WaitState(ctx, nil) }

func (l *link) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	return sendRead(ctx, l, "WaitState", encodeList(targets), func(ctx context.Context) (*change.State, error) { return l.node.store.WaitState(ctx, targets) })
}

func (l *link) GetStatistics(ctx context.Context) (change.Statistics, error) {
	return sendRead(ctx, l, "GetStatistics", nil, l.node.store.GetStatistics)
}

func (l *link) Join(ctx context.Context, join *change.Join) (change.BatchResult, error) {
	join, encoded := copyMessage(join)
	if join.Previous > 0 {
		l.world.count("rejoin")
	}
	return sendWrite(ctx, l, "Join", encoded, func(ctx context.Context) (change.BatchResult, error) { return l.node.store.Join(ctx, join) })
}

func (l *link) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	batch, encoded := copyMessage(batch)
	result, err := sendWrite(ctx, l, "Apply", encoded, func(ctx context.Context) (change.BatchResult, error) { return l.node.store.Apply(ctx, batch) })
	if err == nil && result.Cursor < batch.Through {
		l.world.count("batch stopped at a later epoch")
	}
	return result, err
}

func (l *link) Repair(ctx context.Context, patch *change.Patch) error {
	patch, encoded := copyMessage(patch)
	l.world.count("patch")
	return sendCommand(ctx, l, "Repair", encoded, func(ctx context.Context) error { return l.node.store.Repair(ctx, patch) })
}

func (l *link) Reset(ctx context.Context, reset *change.Reset) error {
	reset, _ = copyMessage(reset)
	return sendCommand(ctx, l, "Reset", nil, func(ctx context.Context) error {
		err := l.node.store.Reset(ctx, reset)
		if err == nil {
			l.world.checkResetIsCurrent(l.node, reset)
		}
		return err
	})
}

func (l *link) Amend(ctx context.Context, amendment *change.Amendment) error {
	amendment, encoded := copyMessage(amendment)
	if amendment.NewEpoch > amendment.Epoch {
		l.world.count("skipped epoch")
	}
	l.world.trace(func() string { return fmt.Sprintf("%s sends %+v to %s", l.process.name, amendment, l.node.name) })
	amend := func(ctx context.Context) error { return l.node.store.Amend(ctx, amendment) }
	return sendCommand(ctx, l, "Amend", encoded, amend)
}

func (l *link) AddReceipts(ctx context.Context, page *change.ReceiptPage) error {
	page, encoded := copyMessage(page)
	return sendCommand(ctx, l, "AddReceipts", encoded, func(ctx context.Context) error { return l.node.store.AddReceipts(ctx, page) })
}

func (l *link) Handoff(ctx context.Context, steps []change.Handoff) ([]change.Ownership, error) {
	l.world.interruptHandoff(l.process, steps[0])
	return sendWrite(ctx, l, "Handoff", encodeList(steps), func(ctx context.Context) ([]change.Ownership, error) { return l.node.store.Handoff(ctx, steps) })
}

func (l *link) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	return sendCommand(ctx, l, "DeliverRelease", encodeList(released), func(ctx context.Context) error { return l.node.store.DeliverRelease(ctx, released) })
}

func (l *link) Retain(ctx context.Context, position uint64) error {
	return sendCommand(ctx, l, "Retain", nil, func(ctx context.Context) error { return l.node.store.Retain(ctx, position) })
}

func (l *link) ReleaseLog(ctx context.Context) error {
	return sendCommand(ctx, l, "ReleaseLog", nil, func(ctx context.Context) error {
		// A store that has missed the start is still stopped, and has no hold to lose.
		isStopped := l.node.store.TakeImage().State.GetLifecycle().Mode == change.ModeStopped && !l.node.store.IsLogRetained()
		err := l.node.store.ReleaseLog(ctx)
		if err == nil && !isStopped && l.world.controller.getSplit().IsStarted && !l.world.wasRestored(l.node) {
			l.world.reportViolation("promise 3: the log of %s was released under a running split", l.node.name)
		}
		return err
	})
}

var errPageReceived = errors.New("one page was received")

func (l *link) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	for {
		page, err := sendRead(ctx, l, "Tail", []byte{byte(after)}, func(ctx context.Context) (page change.Page, err error) {
			err = l.node.store.Tail(ctx, after, func(received change.Page) error {
				page = received
				return errPageReceived
			})
			return page, err
		})
		if errors.Is(err, errPageReceived) {
			err = receive(page)
		}
		if err != nil {
			return err
		}
		after = page.Through
	}
}

func (l *link) HasRowVersions() bool { return true }

func (l *link) SplitRanges(ctx context.Context, targetBytes int) ([]change.KeyRange, error) {
	return sendRead(ctx, l, "SplitRanges", nil, func(ctx context.Context) ([]change.KeyRange, error) {
		return l.node.store.SplitRanges(ctx, targetBytes)
	})
}

func (l *link) Scan(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	return sendRead(ctx, l, "Scan", wire.Marshal(scan), func(ctx context.Context) (change.ScanResult, error) { return l.node.store.Scan(ctx, scan, receive) })
}

func (l *link) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	return sendRead(ctx, l, "ReadRows", bytes.Join(keys, nil), func(ctx context.Context) (*change.Patch, error) { return l.node.store.ReadRows(ctx, keys) })
}

func (l *link) ScanReceipts(ctx context.Context, shards []int, receive func(*change.ReceiptPage) error) error {
	_, err := sendRead(ctx, l, "ScanReceipts", nil, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, l.node.store.ScanReceipts(ctx, shards, receive)
	})
	return err
}

type chunkLink struct {
	link *link
	page change.RowPage
}

func (l *link) NewChunkWriter() change.ChunkWriter { return &chunkLink{link: l} }

func (c *chunkLink) Add(row *change.Row) error {
	copied, _ := copyMessage(row)
	c.page.Rows = append(c.page.Rows, *copied)
	return nil
}

func (c *chunkLink) Commit(ctx context.Context, chunk *change.Chunk) error {
	chunk, encoded := copyMessage(chunk)
	rows := slices.Clone(c.page.Rows)
	return sendCommand(ctx, c.link, "Commit", encoded, func(ctx context.Context) error {
		writer := c.link.node.store.NewChunkWriter()
		defer writer.Close()
		for i := range rows {
			if err := writer.Add(&rows[i]); err != nil {
				return err
			}
		}
		return writer.Commit(ctx, chunk)
	})
}

func (c *chunkLink) Close() {}

type replicaLink struct {
	change.Replica
	link *link
}

func (l *link) ListReplicas() []change.Replica {
	replicas := l.node.store.ListReplicas()
	for i, replica := range replicas {
		replicas[i] = replicaLink{replica, l}
	}
	return replicas
}

func (r replicaLink) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	comparison, encoded := copyMessage(comparison)
	return sendRead(ctx, r.link, r.Name(), encoded, func(ctx context.Context) (change.ComparisonResult, error) {
		return r.Replica.Compare(ctx, comparison, emit)
	})
}
