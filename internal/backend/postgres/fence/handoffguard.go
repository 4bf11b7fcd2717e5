package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// HandoffGuard refuses a handoff after which writes would behave differently, or a table would violate its constraints.
//
// Comparing the definitions takes too long for a fence. So the guard compares them first, and remembers a digest of the
// total table's catalog rows. The fence waits for any open migration, and commits only if the digest is still the same.
type HandoffGuard struct {
	Store *meta.Store
	// digests has, by shard, the result of pgddl.DigestQuery from before the last comparison that passed.
	digests sync.Map
	// droppedKeys has the foreign keys that the cutover in progress has dropped, as its keys.
	droppedKeys sync.Map

	cutoverInspections, rollbackInspections inspectionLog
}

// CheckHandoff implements handoff.Checker for the total table.
func (g *HandoffGuard) CheckHandoff(ctx context.Context, request handoff.Request) error {
	return conn.RetryOnNewSession(ctx, func() error { return g.checkHandoffOnce(ctx, request) })
}

func (g *HandoffGuard) checkHandoffOnce(ctx context.Context, request handoff.Request) error {
	s := g.Store
	if err := g.requireSlots(ctx, request); err != nil {
		return err
	}
	if request.ToShards {
		return g.checkCutover(ctx, request)
	} else if len(request.Shards) == 0 {
		return nil
	}
	if !request.DryRun {
		tabledef.RelaxedConstraints{Store: s}.InvalidateOrLog(ctx)
	}
	err := s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		return requireUnaltered(ctx, s, connection, bound)
	})
	if err != nil {
		return err
	}
	peers := g.listPeers(request)
	if err := g.requireNoLostReference(ctx, peers); err != nil {
		return err
	}
	if request.IsPoll {
		peers = g.rollbackInspections.selectDue(peers, "")
	}
	return meta.ForEachStore(peers, func(_ int, peer *meta.Store) error {
		err := peer.Pools.Connect(ctx, peer.Pools.Sink, func(connection *pgx.Conn) error {
			return tabledef.TableCheck{Store: peer, Connection: connection}.RequireNoProblem(ctx)
		})
		g.rollbackInspections.record(peer, "", err == nil)
		return err
	})
}

// listPeers returns the stores of the request's shards.
func (g *HandoffGuard) listPeers(request handoff.Request) (peers []*meta.Store) {
	for _, shard := range request.Shards {
		if peer := g.Store.Peers.GetPeer(shard); peer != nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// requireUnaltered refuses a new write side whose rows an alteration has changed, or whose changes could not be captured.
func requireUnaltered(ctx context.Context, s *meta.Store, connection *pgx.Conn, bound *meta.Binding) error {
	if err := tabledef.FollowPartitions(ctx, s, bound); err != nil {
		return err
	}
	var alteration *string
	var needsRepair bool
	const query = "SELECT coalesce({meta}.find_alteration(), {meta}.find_capture_fault()), needs_repair FROM {meta}.store"
	err := connection.QueryRow(ctx, s.Expand(query)).Scan(&alteration, &needsRepair)
	if alteration != nil {
		return failure.New(failure.Refused, "the table of %s %s. To continue, %s", s.Name, *alteration, s.GetResumeAdvice())
	} else if needsRepair {
		return failure.New(failure.Refused, "the table of %s was altered, and is not repaired yet", s.Name)
	} else if err != nil {
		return err
	}
	return tabledef.TableCheck{Store: s, Connection: connection}.RequireNoProblem(ctx)
}

// EndCutover implements handoff.Checker.
func (g *HandoffGuard) EndCutover(ctx context.Context, hasMovedShard bool) error {
	var errs []error
	for stored := range g.droppedKeys.Range {
		g.droppedKeys.Delete(stored)
		if key, _ := stored.(pgddl.GlobalConstraint); !hasMovedShard {
			if err := (tabledef.RelaxedConstraints{Store: g.Store}).RestoreForeignKey(ctx, key); err != nil {
				errs = append(errs, fmt.Errorf("%s, stays dropped: %w; `tablesplit check` prints its SQL", key, err))
			}
		}
	}
	return errors.Join(errs...)
}

// cutoverPlan is what the guard has found on the total table.
type cutoverPlan struct {
	digest    string
	blueprint *pgddl.Blueprint
	unrelaxed []pgddl.GlobalConstraint
	problems  catalog.ProblemList
}

func (g *HandoffGuard) checkCutover(ctx context.Context, request handoff.Request) error {
	peers := g.listPeers(request)
	if len(peers) == 0 && !request.RelaxConstraints {
		return nil
	}
	plan := &cutoverPlan{}
	if err := g.inspectTotal(ctx, plan, request.RelaxConstraints); err != nil {
		return err
	}
	if request.IsPoll {
		peers = g.cutoverInspections.selectDue(peers, plan.digest)
	}
	if err := g.inspectShards(ctx, plan, peers, request.DryRun); err != nil {
		return err
	}
	if reasons := plan.listReasons(request.RelaxConstraints); len(reasons) > 0 {
		return failure.New(failure.Refused, "%s", strings.Join(reasons, "\n"))
	}
	if request.DryRun {
		return nil
	}
	if err := prepareSourceTables(ctx, g.Store); err != nil {
		return explainLockedFence(g.Store, err)
	}
	err := meta.ForEachStore(peers, func(_ int, peer *meta.Store) error {
		return conn.RetryWhileLocked(ctx, func() error {
			return peer.Pools.Connect(ctx, peer.Pools.Sink, func(connection *pgx.Conn) error {
				return tabledef.TableDefinition{Store: peer}.PrepareCutover(ctx, connection, plan.blueprint)
			})
		})
	})
	if err != nil {
		return err
	}
	if len(plan.unrelaxed) > 0 {
		if err := (tabledef.RelaxedConstraints{Store: g.Store}).Add(ctx, plan.unrelaxed); err != nil {
			return err
		}
		for _, key := range tabledef.SelectForeignKeys(plan.unrelaxed) {
			g.droppedKeys.Store(key, nil)
		}
		request.RelaxConstraints = false
		return g.checkCutover(ctx, request) // Dropping a foreign key has changed the digest.
	}
	for _, shard := range request.Shards {
		g.digests.Store(shard, plan.digest)
	}
	return nil
}

// buildMigrationWait returns SQL that waits for the transactions that have altered the table. It delays no write.
func buildMigrationWait(s *meta.Store) string {
	return "LOCK " + strings.Join(s.ListTableNames(), ", ") + " IN ROW EXCLUSIVE MODE"
}

func (g *HandoffGuard) inspectTotal(ctx context.Context, plan *cutoverPlan, relaxes bool) error {
	s := g.Store
	return s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		_, err := connection.Exec(ctx, "BEGIN; SET LOCAL lock_timeout = '500ms'; "+buildMigrationWait(s)+"; COMMIT")
		if conn.HasSQLState(err, conn.LockNotAvailable) {
			return failure.New(failure.Refused, "an open transaction has altered or locked table %s; pg_locks shows it",
				bound.Table.QuotedName())
		} else if err != nil {
			return err
		}
		if err := connection.QueryRow(ctx, s.Expand(pgddl.DigestQuery)).Scan(&plan.digest); err != nil {
			return err
		}
		if err := (tabledef.TableCheck{Store: s, Connection: connection}).RequireNoProblem(ctx); err != nil {
			return err
		}
		plan.problems.Add(s.Name, catalog.CheckBinaryColumns(bound.Mapping))
		group, err := s.Catalog.DescribeGroup(ctx, connection)
		if err != nil {
			return err
		}
		sequenceProblems, err := catalog.CheckSequenceRanges(ctx, connection, group, s.Options.ShardCount)
		if err != nil {
			return err
		}
		plan.problems.Add(s.Name, sequenceProblems)
		overlaps, err := tabledef.ListOverlaps(ctx, s, connection)
		if err != nil {
			return err
		}
		plan.problems.Add(s.Name, overlaps)
		plan.unrelaxed, err = tabledef.RelaxedConstraints{Store: s}.ListUnrelaxed(ctx, connection, group)
		if relaxes {
			plan.problems.Add(s.Name, tabledef.CheckConstraintOwners(plan.unrelaxed, connection.Config().User))
		}
		return err
	})
}

func (g *HandoffGuard) inspectShards(
	ctx context.Context, plan *cutoverPlan, peers []*meta.Store, isDryRun bool,
) (err error) {
	if len(peers) == 0 {
		return nil
	}
	if plan.blueprint, err = (tabledef.TableDefinition{Store: peers[0]}).ReadBlueprint(ctx); err != nil {
		return err
	}
	problems := make([][]catalog.Problem, len(peers))
	err = meta.ForEachStore(peers, func(index int, peer *meta.Store) error {
		if !isDryRun {
			if err := conn.RetryWhileLocked(ctx, func() error { return tabledef.MirrorPartitions(ctx, peer) }); err != nil {
				return err
			}
		}
		err := peer.Binder.ConnectBound(ctx, peer.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) (err error) {
			if err = requireUnaltered(ctx, peer, connection, bound); err == nil {
				problems[index], err = tabledef.TableDefinition{Store: peer}.Compare(ctx, connection, plan.blueprint)
			}
			return err
		})
		problems[index] = slices.DeleteFunc(problems[index], func(p catalog.Problem) bool { return !p.BlocksCutover })
		g.cutoverInspections.record(peer, plan.digest, err == nil && len(problems[index]) == 0)
		// This includes a rollback's check, which would otherwise be due for every shard just after the cutover.
		g.rollbackInspections.record(peer, "", err == nil)
		return err
	})
	for index, peer := range peers {
		plan.problems.Add(peer.Name, problems[index])
	}
	return err
}

// listReasons returns every reason to refuse the cutover, one to a line.
func (p *cutoverPlan) listReasons(relaxes bool) (reasons []string) {
	for _, problem := range p.problems.List() {
		reasons = append(reasons, problem.String())
	}
	if relaxes || len(p.unrelaxed) == 0 {
		return reasons
	}
	reasons = append(reasons, "these constraints cannot hold across shards; "+tabledef.RelaxAdvice+":")
	for _, constraint := range p.unrelaxed {
		reasons = append(reasons, "  "+constraint.String())
	}
	return reasons
}

// queueFenceCheck makes a transaction that fences shards of the total table fail if the table's definition has changed
// since their last checkCutover.
func (g *HandoffGuard) queueFenceCheck(batch *pgx.Batch, steps []change.Handoff) {
	var expected []any
	for _, step := range steps {
		if digest, isChecked := g.digests.Load(step.Shard); isChecked && step.Kind == change.RecordFence {
			expected = append(expected, digest)
		}
	}
	if len(expected) == 0 {
		return
	}
	batch.Queue(buildMigrationWait(g.Store))
	batch.Queue(g.Store.Expand(pgddl.DigestQuery)).QueryRow(func(row pgx.Row) error {
		var actual string
		err := row.Scan(&actual)
		if err == nil && slices.ContainsFunc(expected, func(digest any) bool { return digest != actual }) {
			return failure.New(failure.Refused, "the definition of the total table changed during the cutover")
		}
		return err
	})
}
