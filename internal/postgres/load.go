package postgres

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

// errLoadNotEnded refuses the commit that would complete a table before endLoad has run.
var errLoadNotEnded = errors.New("the secondary indexes are not built yet")

// requireLoadEnd returns errLoadNotEnded if the transaction completes the table's first load.
func (s *Store) requireLoadEnd(ctx context.Context, t *transaction) error {
	if slices.ContainsFunc(t.state.Shards, func(shard change.ShardState) bool { return !shard.Copied.Covers(change.KeyRange{}) }) {
		return nil
	}
	var isLoaded bool
	if err := t.connection.QueryRow(ctx, s.expand("SELECT is_loaded FROM {meta}.store")).Scan(&isLoaded); err != nil || isLoaded {
		return err
	}
	return errLoadNotEnded
}

// backgroundTask outlives the call that started it.
type backgroundTask struct {
	done chan struct{}
	err  error
}

// retryAfterLoadEnd runs commit, and if that needs endLoad, runs endLoad and then commit again.
func (s *Store) retryAfterLoadEnd(ctx context.Context, commit func() error) error {
	if err := commit(); !errors.Is(err, errLoadNotEnded) {
		return err
	}
	s.mutex.Lock()
	task := s.loadEnd
	if task == nil {
		task = &backgroundTask{done: make(chan struct{})}
		s.loadEnd = task
		go func() {
			task.err = s.endLoad(s.lifetime)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.loadEnd = nil
			close(task.done)
		}()
	}
	s.mutex.Unlock()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-task.done:
	}
	if task.err != nil {
		return task.err
	}
	return commit()
}

// endLoad builds the secondary indexes while the streams continue, and creates a shard's slot.
// A slot that existed during the load would have had to read the WAL of every load on its server.
func (s *Store) endLoad(ctx context.Context) error {
	template, err := s.describeTemplate(ctx)
	if err == nil && len(template.Indexes) > 0 {
		err = s.createIndexes(ctx, template.Indexes)
	}
	if err == nil && s.hasLog() {
		err = s.ensureSlot(ctx)
	}
	if err != nil {
		return err
	}
	return s.connect(ctx, s.sinkPool, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, s.expand("UPDATE {meta}.store SET is_loaded = true"))
		return err
	})
}

// createIndexes creates those of indexes that the table lacks.
func (s *Store) createIndexes(ctx context.Context, indexes []pgtable.Index) error {
	return s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
		// Closing the session releases its lock and its setting.
		defer connection.Close(ctx)
		var isLocked bool
		if err := connection.QueryRow(ctx, "SELECT pg_try_advisory_lock($1, $2)", s.getLockClass(), loadLock).Scan(&isLocked); err != nil {
			return err
		} else if !isLocked {
			return failure.New(failure.Unavailable, "another process is building the indexes of %s", s.name)
		}
		current, err := pgtable.Describe(ctx, connection, s.options.SchemaName, bound.Table.Name)
		if err != nil {
			return err
		}
		statements := []string{"SET lock_timeout = 0"}
		for _, index := range indexes {
			statements = append(statements, index.BuildCreateStatements(current)...)
		}
		for _, statement := range statements {
			if _, err := connection.Exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	})
}
