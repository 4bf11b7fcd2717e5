package postgres

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/reference"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

var (
	_ change.ReferenceReader = (*Source)(nil)
	_ change.ReferenceSink   = (*Shard)(nil)
	_ change.ReferenceSink   = (*Copy)(nil)
)

// DescribeGroup tells topology which keys belong to the main table, and to the reference tables.
func (s *Source) DescribeGroup(topology *change.Topology) {
	group := s.base.Group
	topology.SetMainKeys(meta.GetKeyRange(group, 0))
	if len(group.ListReferences()) > 0 {
		topology.ReferenceKey = meta.GetKeyRange(group, len(group.ListColocated())).Start
	}
}

// FindSchema returns the schema of the table that key belongs to, or nil if this process has yet to read it.
func (s *Source) FindSchema(key []byte) *schema.Schema { return s.base.FindSchema(key) }

// ReadReferences implements change.ReferenceReader.
func (s *Source) ReadReferences(ctx context.Context, keys [][]byte, position uint64) (change.ReferenceRows, error) {
	return s.references.ReadReferences(ctx, keys, position)
}

// referenceCopy embeds the reference tables of a Shard or a Copy. It is nil unless the group has some.
type referenceCopy = reference.Copy

func (t *table) openReferenceCopy(source *Source) *referenceCopy {
	if source == nil || !source.base.LogsReferences() {
		return nil
	}
	references := reference.NewCopy(t.base, t.ViewReader, source.references)
	t.PrepareTotalJoin = references.PrepareJoin
	return references
}

// AwaitReferences returns once every write side has the changes of the reference tables that the source had committed
// before the call (R24). A shard that the source owns without a fence gets them before its next fence. Unless shards is
// nil, it waits only for those. epochs is as in checkEpochs.
func (c *Cluster) AwaitReferences(ctx context.Context, epochs []uint32, shards []int) error {
	if !c.Total.base.LogsReferences() {
		return nil
	}
	state, err := c.Total.PollState(ctx)
	if err != nil {
		return err
	}
	if err := checkEpochs(state, epochs); err != nil {
		return err
	}
	var awaited []*Shard
	for i := range state.Shards {
		shard := &state.Shards[i]
		if (!state.Owns(shard) || shard.Fence != 0) && (shards == nil || slices.Contains(shards, shard.Shard)) {
			awaited = append(awaited, c.Shards[shard.Shard])
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	position, err := c.Total.references.FindLogEnd(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range awaited {
		group.Go(func() error { return shard.WaitUntilCurrent(ctx, position) })
	}
	return group.Wait()
}
