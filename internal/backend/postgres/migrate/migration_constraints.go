package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// A cutover needs the operator's consent for a constraint that cannot hold across shards. No cutover follows a migration
// of shards that are write sides already, so the migration has to ask for it.

// listGlobalConstraints returns the constraints that cannot hold across shards, and those that indexes would add.
func (a *alteration) listGlobalConstraints(ctx context.Context, indexes []pgddl.IndexStatement) ([]pgddl.GlobalConstraint, error) {
	group, err := a.store.Catalog.DescribeGroup(ctx, a.connection)
	if err != nil {
		return nil, err
	}
	constraints, err := group.ListGlobalConstraints(ctx, a.connection)
	for i := 0; i < len(indexes) && err == nil; i++ {
		var predicted []pgddl.GlobalConstraint
		predicted, err = indexes[i].PredictGlobalConstraints(ctx, a.connection, group)
		constraints = append(constraints, predicted...)
	}
	return slices.DeleteFunc(constraints, func(c pgddl.GlobalConstraint) bool { return c.IsGenerated }), err
}

// requireNoNewGlobalConstraint follows the statements of script. previous is the result of listGlobalConstraints before them.
func (a *alteration) requireNoNewGlobalConstraint(ctx context.Context, script pgddl.Script, previous []pgddl.GlobalConstraint) error {
	constraints, err := a.listGlobalConstraints(ctx, script.Indexes)
	for _, constraint := range constraints {
		if !slices.ContainsFunc(previous, func(old pgddl.GlobalConstraint) bool {
			return old.Table == constraint.Table &&
				strings.TrimSuffix(old.Definition, " NOT VALID") == strings.TrimSuffix(constraint.Definition, " NOT VALID")
		}) {
			return fmt.Errorf("%s, cannot hold across shards, and a shard is cut over. Leave it out, or give a unique key the "+
				"shard key. For uniqueness per shard, create it on the source yourself, and then run "+
				"`tablesplit cutover --relax-constraints` for a shard that is cut over, and `tablesplit migrate`", constraint)
		}
	}
	return err
}

// listForeignKeys returns the foreign keys within the source's group.
func (a *alteration) listForeignKeys(ctx context.Context) ([]pgddl.ForeignKey, error) {
	if !a.isInstalled {
		return nil, nil
	}
	return tabledef.ListForeignKeys(ctx, a.store, a.connection)
}

// sampleNewForeignKeys returns an error if one of keys that is not among oldKeys joins rows of different shard keys. The
// application waits meanwhile, so it gives up soon, and leaves the rest to requireRelaxedConstraints.
func (a *alteration) sampleNewForeignKeys(ctx context.Context, oldKeys, keys []pgddl.ForeignKey) error {
	const queryCanceled, timeout = "57014", 300 * time.Millisecond
	for _, key := range keys {
		if !key.MayJoinShards() || slices.ContainsFunc(oldKeys, func(old pgddl.ForeignKey) bool { return old.OID == key.OID }) {
			continue
		}
		if _, err := a.connection.Exec(ctx, "SAVEPOINT tablesplit_sample"); err != nil {
			return err
		}
		query := key.BuildViolationQuery(key.ChildRelation, key.ParentRelation)
		if problem, err := tabledef.CheckForeignKeyRows(ctx, a.connection, key, query, timeout); problem != nil {
			return errors.New(problem.String())
		} else if err != nil && !conn.HasSQLState(err, queryCanceled) {
			return err
		}
		if _, err := a.connection.Exec(ctx, "ROLLBACK TO tablesplit_sample; RELEASE tablesplit_sample"); err != nil {
			return err
		}
	}
	return nil
}

// requireRelaxedConstraints ends a migration with Refused if the user's own SQL has added such a constraint after a
// cutover. An earlier refusal would leave the streams waiting for the columns of that SQL.
func (m Migrator) requireRelaxedConstraints(ctx context.Context) error {
	source := m.cluster.Total
	var isCutOver bool
	err := source.Pools.Connect(ctx, source.Pools.Sink, func(connection *pgx.Conn) (err error) {
		relaxed := tabledef.RelaxedConstraints{Store: source}
		if isCutOver, err = relaxed.IsCutOver(ctx, connection); !isCutOver {
			return err
		}
		group, err := source.Catalog.DescribeGroup(ctx, connection)
		if err != nil {
			return err
		}
		unrelaxed, err := relaxed.ListUnrelaxed(ctx, connection, group)
		if len(unrelaxed) > 0 {
			return failure.New(failure.Refused, "the migration is complete, but %s, cannot hold across shards; %s", unrelaxed[0], tabledef.RelaxAdvice)
		}
		return err
	})
	if err != nil || !isCutOver {
		return err
	}
	if err = tabledef.ValidateForeignKeys(ctx, source, true); failure.Is(err, failure.Refused) {
		return failure.New(failure.Refused, "the migration is complete, but %v", err)
	}
	return err
}
