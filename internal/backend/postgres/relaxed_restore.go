package postgres

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

var errHandoffBegun = failure.New(failure.Refused, "a shard is cut over, or in a handoff")

// restoreForeignKeys adds the dropped foreign keys again for an abort. It fails while one cannot be added, because the
// abort would delete its only record.
func (r relaxedConstraints) restoreForeignKeys(ctx context.Context) error {
	s := r.store
	var relaxed []pgddl.GlobalConstraint
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) (err error) {
		relaxed, err = r.list(ctx, connection)
		return err
	})
	if err != nil {
		return err
	}
	var refusals []error
	for _, key := range selectForeignKeys(relaxed) {
		if err := r.restoreForeignKey(ctx, key); failure.IsTransient(err) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		} else if err != nil {
			statement := key.BuildAddStatement()
			if _, isPartitioned := errors.AsType[partitionedKeyError](err); isPartitioned {
				statement = buildValidatedAddition(key)
			}
			refusals = append(refusals, failure.New(failure.Halted, "cannot restore a foreign key with %s: %s. Remove the cause; "+
				"or add the key yourself, and run %s", statement, describeCause(err),
				r.expandFor(key, "DELETE FROM {meta}.relaxed_constraint WHERE table_name = {table_name} AND name = {name}")))
		}
	}
	if len(refusals) > 0 {
		wait.Sleep(ctx, lockRetryInterval) // The abort tries again at once, and each attempt locks the table.
	}
	return errors.Join(refusals...)
}

// restoreForeignKey adds a dropped key again, which applies to new writes at once. It stays NOT VALID if it was, if a row
// violates it, or if checking the rows would take long.
func (r relaxedConstraints) restoreForeignKey(ctx context.Context, key pgddl.GlobalConstraint) error {
	s := r.store
	if !qualifiedNameForm.MatchString(key.Table) || !foreignKeyForm.MatchString(key.Definition) {
		return failure.New(failure.Halted, "its record is not the definition of a foreign key")
	}
	const wrongObjectType = "42809"
	err := r.commitForeignKey(ctx, key, key.BuildAddStatement())
	if hasSQLState(err, wrongObjectType) {
		if err := r.restoreByPartition(ctx, key); err != nil {
			return partitionedKeyError{err}
		}
		return nil
	}
	if err != nil || !key.IsValidForeignKey() {
		return err
	}
	validation := buildValidation(key)
	err = s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, "SET LOCAL statement_timeout = '5s'; "+validation)
		return err
	})
	if err != nil {
		s.options.Logger.Warn("a foreign key is not fully restored", "remaining_statement", validation, "error", describeCause(err))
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
func (r relaxedConstraints) restoreByPartition(ctx context.Context, key pgddl.GlobalConstraint) error {
	s := r.store
	var leaves []string
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) (err error) {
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
		if err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, buildValidation(leafKey))
			return err
		}); err != nil {
			return err
		}
	}
	return r.commitForeignKey(ctx, key, buildValidatedAddition(key))
}

// commitForeignKey runs statement, which adds key, unless the key exists.
func (r relaxedConstraints) commitForeignKey(ctx context.Context, key pgddl.GlobalConstraint, statement string) error {
	s := r.store
	return retryWhileLocked(ctx, func() error {
		return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
			return r.addForeignKey(ctx, connection, key, statement)
		})
	})
}

func (r relaxedConstraints) addForeignKey(ctx context.Context, connection *pgx.Conn, key pgddl.GlobalConstraint, statement string) error {
	if err := beginUnderInstallLock(ctx, connection); err != nil {
		return err
	}
	var comment *string
	var isOpen bool
	err := connection.QueryRow(ctx, r.store.expand(`SELECT bool_and(is_owner AND fence = 0),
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
