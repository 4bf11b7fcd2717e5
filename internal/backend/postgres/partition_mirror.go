package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// partitionMirror keeps the partitions of one shard and of the total table in step. It never removes a row.
//
// The source defines the partitions, so a shard gets each new one, whichever side is the write side. A shard that is a
// sink also loses those that the source has lost, once the repair has removed their rows. The total table gets only
// those that it needs for the shard's rows. A row that arrives before its partition is held until then.
type partitionMirror struct{ shard, total *Store }

// mirrorPartitionsContinuously runs the partitionMirror of a shard until ctx ends.
// For another store it returns at once.
func mirrorPartitionsContinuously(ctx context.Context, s *Store) {
	// A change that the server refuses takes the table's lock too.
	backoff := wait.Backoff{MinDelay: time.Second, MaxDelay: 30 * time.Second}
	for s.options.Log >= 0 && backoff.Sleep(ctx) {
		err := mirrorPartitions(ctx, s)
		if err == nil || failure.IsTransient(err) {
			backoff.Reset()
		} else if ctx.Err() == nil {
			s.options.Logger.Warn("cannot give a table the other side's partitions; retrying", "store", s.name, "error", err)
		}
	}
}

// mirrorPartitions runs the partitionMirror of shard once.
func mirrorPartitions(ctx context.Context, shard *Store) error {
	m := partitionMirror{shard, shard.options.Source}
	bound, err := shard.binder.bind(ctx, shard.pools.sink, false)
	if err != nil || m.total == nil || bound.Table.PartitionKey == "" {
		return ignoreNotInstalled(err)
	}
	totalPartitions, err := listPartitions(ctx, m.total)
	if err != nil {
		return ignoreNotInstalled(err)
	}
	return errors.Join(changePartitions(ctx, m.shard, m.total, totalPartitions), m.extendTotal(ctx, totalPartitions))
}

func listPartitions(ctx context.Context, s *Store) (partitions []pgddl.Partition, err error) {
	bound, err := s.binder.bind(ctx, s.pools.sink, false)
	if err != nil {
		return nil, err
	}
	err = s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) (err error) {
		partitions, err = pgddl.ListPartitions(ctx, connection, bound.Table.OID)
		return err
	})
	return partitions, err
}

// extendTotal gives the total table the shard's partitions that have rows, once it holds a row for lack of one.
// The user has then created it on the shard alone, or removed it from the total table alone.
func (m partitionMirror) extendTotal(ctx context.Context, totalPartitions []pgddl.Partition) error {
	needed, err := listPartitions(ctx, m.shard)
	isShared := func(p pgddl.Partition) bool { return pgddl.FindPartition(totalPartitions, p.Path) != nil }
	if needed = slices.DeleteFunc(needed, isShared); err != nil || len(needed) == 0 {
		return err
	}
	isHeld, err := queryCondition(ctx, m.total, m.total.expand(
		"SELECT EXISTS (SELECT FROM {meta}.held_row WHERE shard = $1 AND violated_constraint = $2)"),
		int(m.shard.options.Log), partitionBounds)
	if err != nil || !isHeld {
		return err
	}
	var used []pgddl.Partition
	for _, partition := range needed {
		hasRows, err := queryCondition(ctx, m.shard, "SELECT EXISTS (SELECT FROM "+partition.QuotedName+")")
		if err != nil {
			return err
		} else if hasRows {
			used = append(used, partition)
		}
	}
	return changePartitions(ctx, m.total, m.shard, used)
}
