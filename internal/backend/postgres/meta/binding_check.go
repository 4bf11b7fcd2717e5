package meta

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Another process can abort the split and start a new one, and the user can alter the table. Neither makes a statement
// fail for certain: a column of another type is decoded to other values, and a message with an old prefix is ignored.
// So a binding is compared with the database before each use. A transaction that converts rows repeats the comparison
// while it holds the table's lock.

var errStaleBinding = failure.New(failure.Unavailable, "the table was altered, or its metadata schema was replaced")

// buildFingerprintQuery returns a query for a text that changes with the installation, and with any column's definition.
// It takes no lock on the table.
func (b *binder) buildFingerprintQuery(tableName string) string {
	s := b.store
	table := pgtable.Quote(s.Options.SchemaName, tableName)
	const query = "SELECT " + fingerprintColumn + " FROM {meta}.store, CAST(to_regclass({table_literal}) AS oid) AS table_oid"
	return s.Expand(query, "{table_literal}", pgtable.QuoteLiteral(table))
}

const fingerprintColumn = `concat_ws(' ', format_version, message_prefix, table_oid,
	(SELECT oid FROM pg_database WHERE datname = current_database()),
	ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 ORDER BY attnum),
	ARRAY(SELECT contypid FROM pg_constraint WHERE contypid >= 16384 AND NOT convalidated ORDER BY contypid))`

// QueueBindingCheck makes batch fail with errStaleBinding unless bound describes its table in the database.
func (b *binder) QueueBindingCheck(batch *pgx.Batch, bound *Binding) {
	batch.Queue(bound.selectFingerprint).QueryRow(func(row pgx.Row) error { return b.compareFingerprint(row, bound) })
}

// checkBinding returns errStaleBinding unless bound describes the database.
func (b *binder) checkBinding(ctx context.Context, connection *pgx.Conn, bound *Binding) error {
	return b.compareFingerprint(connection.QueryRow(ctx, bound.selectFingerprint), bound)
}

func (b *binder) compareFingerprint(row pgx.Row, bound *Binding, otherFields ...any) error {
	var fingerprint string
	err := row.Scan(append([]any{&fingerprint}, otherFields...)...)
	if !conn.IsDefinitionChange(err) && (err != nil || fingerprint == bound.fingerprint) {
		return err
	}
	// Concurrent requests find the same binding stale, and must not drop its successor.
	if main := bound.Tables[0]; b.store.Binder.Binding.Load() == main || b.store.RowBinder.Binding.Load() == main {
		b.ExpireBinding()
	}
	return errStaleBinding
}

// ConnectRowAPI is ConnectBound without the round trip of the first check, for a use that calls QueueBindingCheck and
// can be repeated. A stale binding can also make use fail before that check.
func (b *binder) ConnectRowAPI(ctx context.Context, use func(*pgx.Conn, *Binding) error) error {
	b, pool := b.store.RowBinder, b.store.Pools.Application
	bound, err := b.GetCachedBinding(ctx, pool, true)
	if err != nil {
		return err
	}
	if err = b.connectWithBinding(ctx, pool, bound, use); !errors.Is(err, errStaleBinding) && !conn.MayDependOnBinding(err) {
		return err
	}
	if current, bindErr := b.Bind(ctx, pool, true); bindErr != nil {
		return bindErr
	} else if current != bound {
		return b.connectWithBinding(ctx, pool, current, use)
	}
	return err
}
