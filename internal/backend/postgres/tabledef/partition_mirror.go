package tabledef

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// partitionMirror keeps the partitions of one shard and of the total table in step. It never removes a row.
//
// The source defines the partitions, so a shard gets each new one, whichever side is the write side. A shard that is a
// sink also loses those that the source has lost, once the repair has removed their rows. The total table gets only
// those that it needs for the shard's rows. A row that arrives before its partition is held until then.
type partitionMirror struct {
	shard, total *meta.Store
	tableNumber  int
}

// MirrorPartitionsContinuously runs the partitionMirror of a shard until ctx ends.
// For another store it returns at once.
func MirrorPartitionsContinuously(ctx context.Context, s *meta.Store) {
	// A change that the server refuses takes the table's lock too.
	backoff := wait.Backoff{MinDelay: time.Second, MaxDelay: 30 * time.Second}
	for s.Options.Log >= 0 && backoff.Sleep(ctx) {
		err := MirrorPartitions(ctx, s)
		if err == nil || failure.IsTransient(err) {
			backoff.Reset()
		} else if ctx.Err() == nil {
			s.Options.Logger.Warn("cannot give a table the other side's partitions; retrying", "store", s.Name, "error", err)
		}
	}
}

// MirrorPartitions runs the partitionMirror of each partitioned table of shard once.
func MirrorPartitions(ctx context.Context, shard *meta.Store) error {
	bound, err := shard.Binder.GetCachedBinding(ctx, shard.Pools.Sink, false)
	if err != nil || shard.Options.Source == nil {
		return meta.IgnoreNotInstalled(err)
	}
	for number, table := range bound.Tables {
		if table.Table.PartitionKey != "" {
			err = errors.Join(err, partitionMirror{shard, shard.Options.Source, number}.run(ctx))
		}
	}
	return err
}

func (m partitionMirror) run(ctx context.Context) error {
	totalPartitions, err := m.listPartitions(ctx, m.total)
	if err != nil {
		return meta.IgnoreNotInstalled(err)
	}
	return errors.Join(changePartitions(ctx, m.shard, m.total, m.tableNumber, totalPartitions), m.extendTotal(ctx, totalPartitions))
}

func (m partitionMirror) listPartitions(ctx context.Context, s *meta.Store) (partitions []pgddl.Partition, err error) {
	bound, err := s.Binder.Bind(ctx, s.Pools.Sink, false)
	if err != nil {
		return nil, err
	}
	err = s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) (err error) {
		partitions, err = pgddl.ListPartitions(ctx, connection, bound.Tables[m.tableNumber].Table.OID)
		return err
	})
	return partitions, err
}

// extendTotal gives the total table the shard's partitions that have rows, once it holds a row for lack of one, or has
// those rows in a default partition. The user has then created it on the shard alone, or removed it from the total
// table alone. The rows in the default partition would keep the user from creating it there, and only the stream can
// move them.
func (m partitionMirror) extendTotal(ctx context.Context, totalPartitions []pgddl.Partition) error {
	needed, err := m.listPartitions(ctx, m.shard)
	isShared := func(p pgddl.Partition) bool { return pgddl.FindPartition(totalPartitions, p.Path) != nil }
	if needed = slices.DeleteFunc(needed, isShared); err != nil || len(needed) == 0 {
		return err
	}
	isHeld, err := meta.QueryCondition(ctx, m.total, m.total.Expand(
		"SELECT EXISTS (SELECT FROM {meta}.held_row WHERE shard = $1 AND violated_constraint = $2)"),
		int(m.shard.Options.Log), catalog.PartitionBounds)
	if err != nil {
		return err
	}
	if !isHeld {
		if needed, err = m.selectDefaulted(ctx, needed, totalPartitions); err != nil {
			return err
		}
	}
	var used []pgddl.Partition
	for _, partition := range needed {
		hasRows, err := meta.QueryCondition(ctx, m.shard, "SELECT EXISTS (SELECT FROM "+partition.QuotedName+")")
		if err != nil {
			return err
		} else if hasRows {
			used = append(used, partition)
		}
	}
	if len(used) == 0 {
		return nil
	}
	return changePartitions(ctx, m.total, m.shard, m.tableNumber, used)
}

// selectDefaulted returns those of a write side's partitions whose rows the total table puts in a default partition.
func (m partitionMirror) selectDefaulted(
	ctx context.Context, partitions, totalPartitions []pgddl.Partition,
) ([]pgddl.Partition, error) {
	isOwner, err := meta.QueryCondition(ctx, m.shard,
		m.shard.Expand("SELECT EXISTS (SELECT FROM {meta}.ownership WHERE is_owner)"))
	if err != nil || !isOwner {
		return nil, err
	}
	var selected []pgddl.Partition
	for _, partition := range partitions {
		isDefaultSibling := func(p pgddl.Partition) bool { return p.IsDefault && p.ParentPath == partition.ParentPath }
		if slices.ContainsFunc(totalPartitions, isDefaultSibling) ||
			pgddl.FindPartition(selected, partition.ParentPath) != nil {
			selected = append(selected, partition)
		}
	}
	return selected, nil
}
