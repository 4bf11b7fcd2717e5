package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const relaxAdvice = "`tablesplit cutover --relax-constraints` drops the foreign keys, keeping their definitions, " +
	"and accepts uniqueness per shard"

// relaxedConstraints is the total table's record of the constraints that the operator has given up.
//
// A foreign key is dropped, because the rows that the shards send back would violate it without an error. A unique or
// exclusion constraint stays on every table, and the total table holds back a row that would violate it.
type relaxedConstraints struct{ store *Store }

// list returns nothing for a store that is not installed.
func (r relaxedConstraints) list(ctx context.Context, connection *pgx.Conn) ([]pgddl.GlobalConstraint, error) {
	var exists bool
	err := connection.QueryRow(ctx, r.store.expand("SELECT to_regclass('{meta}.relaxed_constraint') IS NOT NULL")).
		Scan(&exists)
	if !exists {
		return nil, err
	}
	return pgtable.QueryStructs[pgddl.GlobalConstraint](ctx, connection, r.store.expand(
		"SELECT table_name, name, definition, is_foreign_key, false, '', '' "+
			"FROM {meta}.relaxed_constraint ORDER BY 1, 2",
	))
}

// listUnrelaxed returns the constraints for which a cutover needs the operator's consent.
func (r relaxedConstraints) listUnrelaxed(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table,
) ([]pgddl.GlobalConstraint, error) {
	relaxed, err := r.list(ctx, connection)
	if err != nil {
		return nil, err
	}
	constraints, err := pgddl.ListGlobalConstraints(
		ctx,
		connection,
		table,
		r.store.options.Schema.Definition().ShardKey,
	)
	return slices.DeleteFunc(constraints, func(constraint pgddl.GlobalConstraint) bool {
		return constraint.IsGenerated || !constraint.IsForeignKey && slices.Contains(relaxed, constraint)
	}), err
}

// add records the constraints, and drops the foreign keys among them. Each has a transaction of its own, which waits
// only briefly for its locks, because the application's statements queue behind it.
func (r relaxedConstraints) add(ctx context.Context, constraints []pgddl.GlobalConstraint) error {
	s := r.store
	for _, constraint := range constraints {
		err := retryWhileLocked(ctx, func() error {
			batch := &pgx.Batch{}
			batch.Queue("SELECT set_config('lock_timeout', '200ms', true)")
			batch.Queue(s.expand(`INSERT INTO {meta}.relaxed_constraint VALUES ($1, $2, $3, $4)
				ON CONFLICT (table_name, name) DO UPDATE SET definition = $3, is_foreign_key = $4`),
				constraint.Table, constraint.Name, constraint.Definition, constraint.IsForeignKey)
			if constraint.IsForeignKey {
				batch.Queue(constraint.BuildDropStatement())
			}
			return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
				return connection.SendBatch(ctx, batch).Close()
			})
		})
		if err != nil {
			return err
		}
		s.options.Logger.Warn("relaxed a constraint that cannot hold across shards", "constraint", constraint.String())
	}
	return nil
}

// invalidateForeignKeys marks as NOT VALID the foreign keys that exist although a shard is cut over, because a
// migration added them later. They still check the source's own writes, but the shards' rows may violate them.
func (r relaxedConstraints) invalidateForeignKeys(ctx context.Context) error {
	s := r.store
	bound, err := s.binder.bind(ctx, s.pools.sink, false)
	if err != nil {
		return ignoreNotInstalled(err)
	}
	return retryWhileLocked(ctx, func() error {
		return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
			if isCutOver, err := r.isCutOver(ctx, connection); !isCutOver {
				return err
			}
			constraints, err := r.listUnrelaxed(ctx, connection, bound.Table)
			for _, constraint := range constraints {
				if err == nil && constraint.IsValidForeignKey() && constraint.MissingOwner == "" {
					s.options.Logger.Warn(
						"marking a foreign key NOT VALID, because shards skip it",
						"constraint",
						constraint.String(),
					)
					_, err = connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+
						constraint.BuildDropStatement()+"; "+constraint.BuildAddStatement())
				}
			}
			return err
		})
	})
}

// invalidateOrLog is invalidateForeignKeys for a caller that must continue either way.
func (r relaxedConstraints) invalidateOrLog(ctx context.Context) {
	if err := r.invalidateForeignKeys(ctx); err != nil && ctx.Err() == nil {
		r.store.options.Logger.Warn("cannot check the foreign keys of the total table", "error", err)
	}
}

func (r relaxedConstraints) isCutOver(ctx context.Context, connection *pgx.Conn) (isCutOver bool, err error) {
	if isInstalled, err := r.store.catalog.isInstalled(ctx, connection); !isInstalled {
		return false, err
	}
	err = connection.QueryRow(ctx, r.store.expand("SELECT NOT bool_and(is_owner) FROM {meta}.ownership")).
		Scan(&isCutOver)
	return isCutOver, err
}

// restoreForeignKeys adds the dropped foreign keys again, before their record is removed. They apply to new writes at
// once. One stays NOT VALID if a row violates it, or if checking the rows would take long.
func (r relaxedConstraints) restoreForeignKeys(ctx context.Context) error {
	const duplicateObject = "42710"
	s := r.store
	var relaxed []pgddl.GlobalConstraint
	err := s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) (err error) {
		relaxed, err = r.list(ctx, connection)
		return err
	})
	execute := func(statements string) error {
		return s.pools.connect(ctx, s.pools.application, func(connection *pgx.Conn) error {
			_, err := connection.Exec(ctx, statements)
			return err
		})
	}
	for _, constraint := range relaxed {
		if !constraint.IsForeignKey {
			continue
		}
		statement := constraint.BuildAddStatement()
		err := retryWhileLocked(ctx, func() error { return execute("SET LOCAL lock_timeout = '200ms'; " + statement) })
		if failure.IsTransient(err) || ctx.Err() != nil {
			return err
		}
		if err == nil || hasSQLState(err, duplicateObject) {
			statement = "ALTER TABLE " + constraint.Table + " VALIDATE CONSTRAINT " + pgtable.Quote(constraint.Name)
			err = execute("SET LOCAL statement_timeout = '5s'; " + statement)
		}
		if err != nil {
			s.options.Logger.Warn(
				"a foreign key is not fully restored",
				"remaining_statement",
				statement,
				"error",
				describeCause(err),
			)
		}
	}
	return err
}

// check returns a problem for each constraint that cannot hold across shards, and for each dropped foreign key.
func (r relaxedConstraints) check(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) ([]Problem, error) {
	unrelaxed, err := r.listUnrelaxed(ctx, connection, table)
	if err != nil {
		return nil, err
	}
	isCutOver, err := r.isCutOver(ctx, connection)
	if err != nil {
		return nil, err
	}
	problems := checkConstraintOwners(unrelaxed, connection.Config().User)
	for _, constraint := range unrelaxed {
		problems = append(problems, Problem{BlocksCutover: isCutOver && constraint.IsForeignKey,
			Message: constraint.String() + ", cannot hold across shards", Fix: relaxAdvice})
	}
	relaxed, err := r.list(ctx, connection)
	for _, constraint := range relaxed {
		isPresent := slices.ContainsFunc(unrelaxed, func(other pgddl.GlobalConstraint) bool {
			return other.Table == constraint.Table && other.Name == constraint.Name
		})
		if constraint.IsForeignKey && !isPresent {
			problems = append(problems, Problem{
				Message: constraint.String() + ", was dropped for the cutover",
				Fix: "`tablesplit abort` adds it again; after a full rollback, so does " +
					constraint.BuildAddStatement(),
			})
		}
	}
	return problems, err
}

func checkConstraintOwners(constraints []pgddl.GlobalConstraint, role string) (problems []Problem) {
	for _, constraint := range constraints {
		if constraint.MissingOwner != "" {
			problems = append(problems, Problem{BlocksCutover: true,
				Message: "the role cannot drop " + constraint.String(),
				Fix:     "GRANT " + constraint.MissingOwner + " TO " + pgtable.Quote(role)})
		}
	}
	return problems
}
