package postgres

import (
	"context"
	_ "embed"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

//go:embed partition.sql
var partitionScript string

const followPartitionsQuery = "SELECT {meta}.follow_partitions($1)"

// followPartitions starts the repair of the rows that a partition has brought or taken away. It does nothing for a
// plain table. The caller may hold a connection of the sink's pool.
func followPartitions(ctx context.Context, s *Store, bound *binding) error {
	if bound.Table.PartitionKey == "" {
		return nil
	}
	return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		var fault *string
		err := connection.QueryRow(ctx, s.expand(followPartitionsQuery), bound.BuildKeyExpression("stored")).Scan(&fault)
		if fault == nil {
			return err
		}
		return failure.New(failure.Halted, "table %s of %s %s", bound.Table.QuotedName(), s.name, *fault)
	})
}

// noticeSinkPartitions makes a sink incomplete as soon as it has lost rows with a partition, before its state is reported.
// The reader of the store's log repeats this, and reports any error.
func noticeSinkPartitions(ctx context.Context, s *Store) {
	if !s.hasLog() {
		return
	}
	bound, err := s.binder.getCachedBinding(ctx, s.pools.sink, false)
	if err != nil || bound.Table.PartitionKey == "" || followPartitions(ctx, s, bound) != nil {
		return
	}
	if needsRepair, _ := queryCondition(ctx, s, s.expand("SELECT needs_repair FROM {meta}.store")); needsRepair {
		_ = s.tailer.checkDescription(ctx)
	}
}

// partitionChecker finds the changes of a partition that came and went between two calls of followPartitions,
// as when no splitter was running. The log has its rows, and nothing else would remove them from the sinks.
type partitionChecker struct {
	store *Store
	bound *binding
	// isKnown has the OIDs of the partitions whose removal followPartitions will notice.
	isKnown map[uint32]bool
}

// checkRelation reports whether the relation that a committed transaction has changed is still a part of the table.
func (c partitionChecker) checkRelation(ctx context.Context, relation, transactionID uint32) (bool, error) {
	if c.bound.Table.PartitionKey == "" || c.isKnown[relation] {
		return true, nil
	}
	if err := waitUntilVisible(ctx, c.store, transactionID); err != nil {
		return false, err
	}
	if err := followPartitions(ctx, c.store, c.bound); err != nil {
		return false, err
	}
	const query = "SELECT $1::oid IN (SELECT relation FROM {meta}.list_relations())"
	isKnown, err := queryCondition(ctx, c.store, c.store.expand(query), relation)
	c.isKnown[relation] = isKnown
	return isKnown, err
}

// waitUntilVisible returns once queries see a transaction that the reader has decoded.
func waitUntilVisible(ctx context.Context, s *Store, transactionID uint32) error {
	const pollInterval = 10 * time.Millisecond
	for {
		isVisible, err := queryCondition(ctx, s, isVisibleQuery, int64(transactionID))
		if isVisible || err != nil {
			return err
		}
		if err := wait.SleepOrFail(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func queryCondition(ctx context.Context, s *Store, query string, arguments ...any) (result bool, err error) {
	err = s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, arguments...).Scan(&result)
	})
	return result, err
}
