package tabledef

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

var errHandoffBegun = failure.New(failure.Refused, "a shard is cut over, or in a handoff")

// RestoreForeignKeys adds the dropped foreign keys again for an abort. It fails while one cannot be added, because the
// abort would delete its only record.
func (r RelaxedConstraints) RestoreForeignKeys(ctx context.Context) error {
	s := r.Store
	var relaxed []pgddl.GlobalConstraint
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) (err error) {
		relaxed, err = r.list(ctx, connection)
		return err
	})
	if err != nil {
		return err
	}
	var refusals []error
	for _, key := range SelectForeignKeys(relaxed) {
		if err := r.RestoreForeignKey(ctx, key); failure.IsTransient(err) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		} else if err != nil {
			statement := key.BuildAddStatement()
			if _, isPartitioned := errors.AsType[partitionedKeyError](err); isPartitioned {
				statement = buildValidatedAddition(key)
			}
			refusals = append(refusals, failure.New(failure.Halted, "cannot restore a foreign key with %s: %s. Remove the cause; "+
				"or add the key yourself, and run %s", statement, conn.DescribeCause(err),
				r.expandFor(key, "DELETE FROM {meta}.relaxed_constraint WHERE table_name = {table_name} AND name = {name}")))
		}
	}
	if len(refusals) > 0 {
		wait.Sleep(ctx, conn.LockRetryInterval) // The abort tries again at once, and each attempt locks the table.
	}
	return errors.Join(refusals...)
}

// RestoreForeignKey adds a dropped key again, which applies to new writes at once. It stays NOT VALID if it was, if a row
// violates it, or if checking the rows would take long.
func (r RelaxedConstraints) RestoreForeignKey(ctx context.Context, key pgddl.GlobalConstraint) error {
	s := r.Store
	if !catalog.QualifiedNameForm.MatchString(key.Table) || !catalog.ForeignKeyForm.MatchString(key.Definition) {
		return failure.New(failure.Halted, "its record is not the definition of a foreign key")
	}
	const wrongObjectType = "42809"
	err := r.commitForeignKey(ctx, key, key.BuildAddStatement())
	if conn.HasSQLState(err, wrongObjectType) {
		if err := r.restoreByPartition(ctx, key); err != nil {
			return partitionedKeyError{err}
		}
		return nil
	}
	if err != nil || !key.IsValidForeignKey() {
		return err
	}
	validation := buildValidation(key)
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, "SET LOCAL statement_timeout = '5s'; "+validation)
		return err
	})
	if err != nil {
		s.Options.Logger.Warn("a foreign key is not fully restored", "remaining_statement", validation, "error", conn.DescribeCause(err))
	}
	return nil
}

func buildValidation(key pgddl.GlobalConstraint) string {
	return "ALTER TABLE " + key.Table + " VALIDATE CONSTRAINT " + pgtable.Quote(key.Name)
}

func buildValidatedAddition(key pgddl.GlobalConstraint) string {
	return strings.TrimSuffix(key.BuildAddStatement(), " NOT VALID")
}

// partitionedKeyError is a failure of restoreByPartition.
type partitionedKeyError struct{ error }

func (e partitionedKeyError) Unwrap() error { return e.error }

// restoreByPartition is for a partitioned table, which cannot have a NOT VALID key before PostgreSQL 18. Its key takes
// over the partitions' validated ones, and so holds no write while rows are checked.
func (r RelaxedConstraints) restoreByPartition(ctx context.Context, key pgddl.GlobalConstraint) error {
	s := r.Store
	var leaves []string
	err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) (err error) {
		leaves, err = pgtable.QueryValues[string](ctx, connection, "SELECT oid::regclass::text FROM "+
			pgtable.BuildPartitionTree("to_regclass($1)")+"(oid) JOIN pg_class USING (oid) WHERE relkind = 'r'", key.Table)
		return err
	})
	if err != nil {
		return err
	}
	leafKey := key
	for _, leafKey.Table = range leaves {
		if err := r.commitForeignKey(ctx, leafKey, leafKey.BuildAddStatement()); err != nil {
			return err
		}
	}
	for _, leafKey.Table = range leaves {
		if err := s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, buildValidation(leafKey))
			return err
		}); err != nil {
			return err
		}
	}
	return r.commitForeignKey(ctx, key, buildValidatedAddition(key))
}

// commitForeignKey runs statement, which adds key, unless the key exists.
func (r RelaxedConstraints) commitForeignKey(ctx context.Context, key pgddl.GlobalConstraint, statement string) error {
	s := r.Store
	return conn.RetryWhileLocked(ctx, func() error {
		return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
			return r.addForeignKey(ctx, connection, key, statement)
		})
	})
}

func (r RelaxedConstraints) addForeignKey(ctx context.Context, connection *pgx.Conn, key pgddl.GlobalConstraint, statement string) error {
	if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
		return err
	}
	var comment *string
	var isOpen bool
	err := connection.QueryRow(ctx, r.Store.Expand(`SELECT bool_and(is_owner AND fence = 0),
		(SELECT comment FROM {meta}.relaxed_comment WHERE table_name = $1 AND name = $2) FROM {meta}.ownership`),
		key.Table, key.Name).Scan(&isOpen, &comment)
	if err != nil {
		return err
	} else if !isOpen {
		return errHandoffBegun
	}
	statements := "DO " + pgtable.QuoteLiteral("BEGIN "+statement+"; EXCEPTION WHEN duplicate_object THEN END")
	if comment != nil {
		statements += "; COMMENT ON CONSTRAINT " + pgtable.Quote(key.Name) + " ON " + key.Table + " IS " + pgtable.QuoteLiteral(*comment)
	}
	_, err = connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+statements+"; COMMIT")
	return err
}
