package tabledef

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const RelaxAdvice = "`tablesplit cutover --relax-constraints` drops the foreign keys, keeping their definitions, " +
	"and accepts uniqueness, triggers and policies per shard"

const codeAdvice = "restrict each of its statements to the shard key of its row, or to the row's parent or children. " +
	"`tablesplit cutover --relax-constraints` accepts that it sees one shard, and the proxy then refuses the writes " +
	"for which it certainly needs more"

// RelaxedConstraints is the total table's record of the constraints that the operator has given up.
//
// A foreign key is dropped, because the rows that the shards send back would violate it without an error. A unique or
// exclusion constraint stays on every table, and the total table holds back a row that would violate it.
type RelaxedConstraints struct{ Store *meta.Store }

// list returns nothing for a store that is not installed.
func (r RelaxedConstraints) list(ctx context.Context, connection *pgx.Conn) ([]pgddl.GlobalConstraint, error) {
	var exists bool
	err := connection.QueryRow(ctx, r.Store.Expand("SELECT to_regclass('{meta}.relaxed_constraint') IS NOT NULL")).
		Scan(&exists)
	if !exists {
		return nil, err
	}
	return pgtable.QueryStructs[pgddl.GlobalConstraint](ctx, connection, r.Store.Expand(
		"SELECT table_name, name, definition, is_foreign_key, false, '', '', '' "+
			"FROM {meta}.relaxed_constraint ORDER BY 1, 2",
	))
}

// ListUnrelaxed returns the constraints for which a cutover needs the operator's consent.
func (r RelaxedConstraints) ListUnrelaxed(
	ctx context.Context, connection *pgx.Conn, group pgddl.Group,
) ([]pgddl.GlobalConstraint, error) {
	relaxed, err := r.list(ctx, connection)
	if err != nil {
		return nil, err
	}
	constraints, err := group.ListGlobalConstraints(ctx, connection)
	return slices.DeleteFunc(constraints, func(constraint pgddl.GlobalConstraint) bool {
		return constraint.IsGenerated || !constraint.IsForeignKey && slices.ContainsFunc(relaxed, func(other pgddl.GlobalConstraint) bool {
			return other.Table == constraint.Table && other.Definition == constraint.Definition // It may have been renamed.
		})
	}), err
}

// Add records the constraints, and drops the foreign keys among them: all of them or none.
func (r RelaxedConstraints) Add(ctx context.Context, constraints []pgddl.GlobalConstraint) error {
	s := r.Store
	var statements string
	foreignKeys := SelectForeignKeys(constraints)
	for _, constraint := range constraints {
		statements += r.buildRecord(constraint)
	}
	for _, key := range foreignKeys {
		statements += key.BuildDropStatement() + "; "
	}
	err := conn.RetryWhileLocked(ctx, func() error {
		return s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
			if err := meta.BeginInRunningSplit(ctx, s, connection); err != nil {
				return err
			}
			// The application's statements queue behind the requests for the tables' locks, so those share one time limit.
			lockTimeout := fmt.Sprintf("SET LOCAL lock_timeout = %d; ", max(400/(len(foreignKeys)+1), 20))
			_, err := connection.Exec(ctx, lockTimeout+statements+"COMMIT")
			return err
		})
	})
	if conn.HasSQLState(err, conn.LockNotAvailable) {
		return failure.New(failure.Refused, "no foreign key was dropped, because a transaction kept a lock on a table of "+
			"one of them for %s; pg_locks shows it. The keys are %s", conn.LockRetryTimeout, foreignKeys)
	} else if err == nil {
		s.Options.Logger.Warn("relaxed the constraints that cannot hold across shards", "constraints", fmt.Sprint(constraints))
	}
	return err
}

func SelectForeignKeys(constraints []pgddl.GlobalConstraint) []pgddl.GlobalConstraint {
	return slices.DeleteFunc(slices.Clone(constraints), func(c pgddl.GlobalConstraint) bool { return !c.IsForeignKey })
}

// expandFor is Store.expand with the constraint's {table_name}, {name} and {definition} as literals.
func (r RelaxedConstraints) expandFor(constraint pgddl.GlobalConstraint, statement string) string {
	return r.Store.Expand(statement, "{table_name}", pgtable.QuoteLiteral(constraint.Table), "{name}", pgtable.QuoteLiteral(constraint.Name),
		"{definition}", pgtable.QuoteLiteral(constraint.Definition), "{is_foreign_key}", fmt.Sprint(constraint.IsForeignKey))
}

// buildRecord returns the statements that record a constraint that still exists.
func (r RelaxedConstraints) buildRecord(constraint pgddl.GlobalConstraint) string {
	return r.expandFor(constraint, `INSERT INTO {meta}.relaxed_constraint VALUES ({table_name}, {name}, {definition}, {is_foreign_key})
		ON CONFLICT (table_name, name) DO UPDATE SET definition = excluded.definition, is_foreign_key = excluded.is_foreign_key;
		INSERT INTO {meta}.relaxed_comment SELECT {table_name}, conname, obj_description(oid, 'pg_constraint')
			FROM pg_constraint WHERE conrelid = to_regclass({table_name}) AND conname = {name}
		ON CONFLICT (table_name, name) DO UPDATE SET comment = excluded.comment; `)
}

// invalidateForeignKeys marks as NOT VALID the foreign keys that exist although a shard is cut over, because a
// migration added them later. They still check the source's own writes, but the shards' rows may violate them.
func (r RelaxedConstraints) invalidateForeignKeys(ctx context.Context) error {
	s := r.Store
	if _, err := s.Binder.Bind(ctx, s.Pools.Sink, false); err != nil {
		return meta.IgnoreNotInstalled(err)
	}
	return conn.RetryWhileLocked(ctx, func() error {
		return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
			if isCutOver, err := r.IsCutOver(ctx, connection); !isCutOver {
				return err
			}
			group, err := s.Catalog.DescribeGroup(ctx, connection)
			if err != nil {
				return err
			}
			constraints, err := r.ListUnrelaxed(ctx, connection, group)
			for _, constraint := range constraints {
				if err == nil && constraint.IsValidForeignKey() && constraint.MissingOwner == "" {
					s.Options.Logger.Warn(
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

// InvalidateOrLog is invalidateForeignKeys for a caller that must continue either way.
func (r RelaxedConstraints) InvalidateOrLog(ctx context.Context) {
	if err := r.invalidateForeignKeys(ctx); err != nil && ctx.Err() == nil {
		r.Store.Options.Logger.Warn("cannot check the foreign keys of the total table", "error", err)
	}
}

func (r RelaxedConstraints) IsCutOver(ctx context.Context, connection *pgx.Conn) (isCutOver bool, err error) {
	if isInstalled, err := r.Store.Catalog.IsInstalled(ctx, connection); !isInstalled {
		return false, err
	}
	err = connection.QueryRow(ctx, r.Store.Expand("SELECT NOT bool_and(is_owner) FROM {meta}.ownership")).
		Scan(&isCutOver)
	return isCutOver, err
}

// Check returns a problem for each constraint that cannot hold across shards, and for each dropped foreign key.
func (r RelaxedConstraints) Check(ctx context.Context, connection *pgx.Conn, group pgddl.Group) ([]catalog.Problem, error) {
	unrelaxed, err := r.ListUnrelaxed(ctx, connection, group)
	if err != nil {
		return nil, err
	}
	isCutOver, err := r.IsCutOver(ctx, connection)
	if err != nil {
		return nil, err
	}
	problems := CheckConstraintOwners(unrelaxed, connection.Config().User)
	for _, constraint := range unrelaxed {
		problem := catalog.Problem{BlocksCutover: isCutOver && constraint.IsForeignKey,
			Message: constraint.String() + ", cannot hold across shards", Fix: RelaxAdvice}
		if constraint.IsCode {
			problem.BlocksCutover, problem.Fix = true, codeAdvice
		}
		problems = append(problems, problem)
	}
	relaxed, err := r.list(ctx, connection)
	for _, constraint := range relaxed {
		isPresent := slices.ContainsFunc(unrelaxed, func(other pgddl.GlobalConstraint) bool {
			return other.Table == constraint.Table && other.Name == constraint.Name
		})
		if constraint.IsForeignKey && !isPresent {
			problems = append(problems, catalog.Problem{
				Message: constraint.String() + ", was dropped for the cutover",
				Fix: "`tablesplit abort` adds it again; after a full rollback, so does " +
					constraint.BuildAddStatement(),
			})
		}
	}
	return problems, err
}

func CheckConstraintOwners(constraints []pgddl.GlobalConstraint, role string) (problems []catalog.Problem) {
	for _, constraint := range constraints {
		if constraint.MissingOwner != "" {
			problems = append(problems, catalog.Problem{BlocksCutover: true,
				Message: "the role cannot drop " + constraint.String(),
				Fix:     "GRANT " + constraint.MissingOwner + " TO " + pgtable.Quote(role)})
		}
		if constraint.MissingGrant != "" {
			problems = append(problems, catalog.Problem{BlocksCutover: true,
				Message: "after an abort, the role could not restore " + constraint.String(), Fix: constraint.MissingGrant})
		}
	}
	return problems
}
