package fence

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// PrepareCutover does that part of CheckHandoff for a group whose duration depends on the number of rows: it scans the
// foreign keys. So the handoff itself can have a time limit. If the source's definition refuses the cutover anyway, it
// changes nothing, and leaves the reasons to CheckHandoff.
func (g *HandoffGuard) PrepareCutover(ctx context.Context, request handoff.Request) error {
	if !g.Store.Group.HasMembers() {
		return nil
	}
	plan := &cutoverPlan{}
	if err := g.inspectTotal(ctx, plan, request.RelaxConstraints); err != nil || len(plan.listReasons(request.RelaxConstraints)) > 0 {
		return err
	}
	if request.DryRun {
		return tabledef.ValidateForeignKeys(ctx, g.Store, false)
	}
	return explainLockedFence(g.Store, prepareSourceTables(ctx, g.Store))
}

// prepareSourceTables gives each table of the source its rules, and the other tables of a group their fence triggers.
// The application locks the tables in any order, so under load no transaction would get the locks of two. Until
// installFence has completed the fence, the source owns every shard and these triggers admit every write.
func prepareSourceTables(ctx context.Context, s *meta.Store) error {
	// A fence that was disabled later stays so, because resume_stream() takes that as the sign that a repair is needed.
	const installTriggers = `SELECT {meta}.install_table_rules(root), CASE WHEN table_number > 0 AND NOT has_fence
		THEN {meta}.install_table_fence(root) END FROM {meta}.list_tables(), {meta}.store WHERE table_number = $1`
	for number := range s.Group.Tables {
		err := conn.RetryWhileLocked(ctx, func() error {
			return s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, _ *meta.Binding) error {
				if err := meta.BeginInRunningSplit(ctx, s, connection); err != nil {
					return err
				}
				if _, err := connection.Exec(ctx, s.Expand(installTriggers), number); err != nil {
					return err
				}
				_, err := connection.Exec(ctx, "COMMIT")
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return tabledef.ValidateForeignKeys(ctx, s, true)
}
