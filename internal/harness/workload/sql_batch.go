package workload

import (
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/pgroute"
)

// sqlStatement is a transaction's first statement.
type sqlStatement struct {
	kind      history.Kind
	account   int64
	arguments []any
	// receive gets the result of each attempt that reaches the statement.
	receive func(*sqlSide, pgx.Rows) error
	// continueTransaction, unless nil, runs further statements before the commit. Only the proxy's clients call it.
	continueTransaction func(pgx.Tx) error
}

// runStatement commits statement on its write side. After an error, isUnknown says that it may have committed.
func (d *sqlDriver) runStatement(
	ctx context.Context, router *sqlRouter, attempt firstAttempt, statement sqlStatement,
) (isUnknown bool, err error) {
	if d.proxy != nil {
		return d.runThroughProxy(ctx, statement)
	}
	if d.spec.SQLClients.Batches {
		err = router.runBatch(ctx, attempt, statement)
		return err != nil && !isRefusal(err), err
	}
	return router.runTransaction(ctx, statement.account, attempt, func(side *sqlSide, tx pgx.Tx) error {
		rows, err := tx.Query(ctx, side.statements[statement.kind], statement.arguments...)
		if err != nil {
			return err
		}
		return statement.receive(side, rows)
	})
}

func isRefusal(err error) bool {
	refusal, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && refusal.SeverityUnlocalized == "ERROR"
}

// runBatch is runTransaction in one round trip.
func (r *sqlRouter) runBatch(ctx context.Context, attempt firstAttempt, statement sqlStatement) error {
	shard := pgroute.ComputeShard(strconv.FormatInt(statement.account, 10), len(r.isOnShard))
	side := r.sides[0]
	queue := func(batch *pgx.Batch) {
		batch.Queue(side.statements[statement.kind], statement.arguments...).
			Query(func(rows pgx.Rows) error { return statement.receive(side, rows) })
	}
	if attempt != noDirectAttempt {
		known, _ := r.router.GetLastKnownSide(statement.account) // An integer is a valid key.
		if (known.Database != side) == (attempt == lastKnownSide) {
			side = r.sides[1+shard]
		}
		batch := &pgx.Batch{}
		queue(batch)
		if err := side.SendBatch(ctx, batch).Close(); !isRefusal(err) {
			return err
		}
	}
	return r.router.RunBatch(ctx, statement.account, func(batch *pgx.Batch, table pgroute.Table) {
		side = table.Database.(*sqlSide)
		queue(batch)
	})
}

// SendBatch lets pgroute's RunBatch take one round trip. ctx must have a deadline.
func (s *sqlSide) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	connection, err := s.acquireConnection(ctx)
	if err != nil {
		return unsentBatch{err: err}
	}
	return pooledBatch{connection.SendBatch(ctx, batch), connection}
}

// unsentBatch has only the methods that pgroute calls.
type unsentBatch struct {
	pgx.BatchResults
	err error
}

func (b unsentBatch) Exec() (pgconn.CommandTag, error) { return pgconn.CommandTag{}, b.err }

func (b unsentBatch) Close() error { return b.err }

// pooledBatch releases its connection when it is closed.
type pooledBatch struct {
	pgx.BatchResults
	connection *pgxpool.Conn
}

func (b pooledBatch) Close() error {
	defer b.connection.Release()
	return b.BatchResults.Close()
}
