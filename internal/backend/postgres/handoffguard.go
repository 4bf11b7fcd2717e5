package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// handoffGuard refuses a handoff after which writes would behave differently, or a table would violate its constraints.
//
// Comparing the definitions takes too long for a fence. So the guard compares them first, and remembers a digest of the
// total table's catalog rows. The fence waits for any open migration, and commits only if the digest is still the same.
type handoffGuard struct {
	store *Store
	// digests has, by shard, the result of pgddl.DigestQuery from before the last comparison that passed.
	digests  sync.Map
	tableOID atomic.Uint32
	// droppedKeys has the foreign keys that the cutover in progress has dropped, as its keys.
	droppedKeys sync.Map
}

var _ handoff.Checker = (*Store)(nil)

// CheckHandoff implements handoff.Checker for the total table.
func (s *Store) CheckHandoff(ctx context.Context, request handoff.Request) error {
	if request.ToShards {
		return s.guard.checkCutover(ctx, request)
	} else if len(request.Shards) == 0 {
		return nil
	}
	if !request.DryRun {
		relaxedConstraints{s}.invalidateOrLog(ctx)
	}
	err := s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		return requireUnaltered(ctx, s, connection, bound)
	})
	if err != nil {
		return err
	}
	return forEachStore(s.guard.listPeers(request), func(_ int, peer *Store) error {
		return peer.pools.connect(ctx, peer.pools.sink, func(connection *pgx.Conn) error {
			return tableCheck{store: peer, connection: connection}.requireNoProblem(ctx)
		})
	})
}

// listPeers returns the stores of the request's shards.
func (g *handoffGuard) listPeers(request handoff.Request) (peers []*Store) {
	for _, shard := range request.Shards {
		if peer := g.store.peers.getPeer(shard); peer != nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// requireUnaltered refuses a new write side whose rows an alteration has changed, or whose changes could not be captured.
func requireUnaltered(ctx context.Context, s *Store, connection *pgx.Conn, bound *binding) error {
	if err := followPartitions(ctx, s, bound); err != nil {
		return err
	}
	var alteration *string
	var needsRepair bool
	const query = "SELECT coalesce({meta}.find_alteration(), {meta}.find_capture_fault()), needs_repair FROM {meta}.store"
	err := connection.QueryRow(ctx, s.expand(query)).Scan(&alteration, &needsRepair)
	if alteration != nil {
		return failure.New(failure.Refused, "the table of %s %s. To continue, %s", s.name, *alteration, s.getResumeAdvice())
	} else if needsRepair {
		return failure.New(failure.Refused, "the table of %s was altered, and is not repaired yet", s.name)
	} else if err != nil {
		return err
	}
	return tableCheck{store: s, connection: connection}.requireNoProblem(ctx)
}

// EndCutover implements handoff.Checker.
func (s *Store) EndCutover(ctx context.Context, hasMovedShard bool) error {
	var errs []error
	for stored := range s.guard.droppedKeys.Range {
		s.guard.droppedKeys.Delete(stored)
		if key, _ := stored.(pgddl.GlobalConstraint); !hasMovedShard {
			if err := (relaxedConstraints{s}).restoreForeignKey(ctx, key); err != nil {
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
	problems  problemList
}

func (g *handoffGuard) checkCutover(ctx context.Context, request handoff.Request) error {
	peers := g.listPeers(request)
	if len(peers) == 0 && !request.RelaxConstraints {
		return nil
	}
	plan := &cutoverPlan{}
	if err := g.inspectTotal(ctx, plan, request.RelaxConstraints); err != nil {
		return err
	}
	if err := inspectShards(ctx, plan, peers, request.DryRun); err != nil {
		return err
	}
	if reasons := plan.listReasons(request.RelaxConstraints); len(reasons) > 0 {
		return failure.New(failure.Refused, "%s", strings.Join(reasons, "\n"))
	}
	if request.DryRun {
		return nil
	}
	err := forEachStore(peers, func(_ int, peer *Store) error {
		return retryWhileLocked(ctx, func() error {
			return peer.pools.connect(ctx, peer.pools.sink, func(connection *pgx.Conn) error {
				return tableDefinition{peer}.newInstaller(plan.blueprint, connection).PrepareCutover(ctx)
			})
		})
	})
	if err != nil {
		return err
	}
	if len(plan.unrelaxed) > 0 {
		if err := (relaxedConstraints{g.store}).add(ctx, plan.unrelaxed); err != nil {
			return err
		}
		for _, key := range selectForeignKeys(plan.unrelaxed) {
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
func buildMigrationWait(s *Store) string {
	return "LOCK " + pgtable.Quote(s.options.SchemaName, s.options.Schema.Definition().Table) + " IN ROW EXCLUSIVE MODE"
}

func (g *handoffGuard) inspectTotal(ctx context.Context, plan *cutoverPlan, relaxes bool) error {
	s := g.store
	return s.binder.connectBound(ctx, s.pools.sink, func(connection *pgx.Conn, bound *binding) error {
		_, err := connection.Exec(ctx, "BEGIN; SET LOCAL lock_timeout = '500ms'; "+buildMigrationWait(s)+"; COMMIT")
		if hasSQLState(err, lockNotAvailable) {
			return failure.New(failure.Refused, "an open transaction has altered or locked table %s; pg_locks shows it",
				bound.Table.QuotedName())
		} else if err != nil {
			return err
		}
		g.tableOID.Store(bound.Table.OID)
		if err := connection.QueryRow(ctx, pgddl.DigestQuery, bound.Table.OID).Scan(&plan.digest); err != nil {
			return err
		}
		if err := (tableCheck{store: s, connection: connection}).requireNoProblem(ctx); err != nil {
			return err
		}
		plan.problems.add(s.name, checkBinaryColumns(bound.Mapping))
		sequenceProblems, err := checkSequenceRanges(ctx, connection, bound.Table, s.options.ShardCount)
		if err != nil {
			return err
		}
		plan.problems.add(s.name, sequenceProblems)
		plan.unrelaxed, err = relaxedConstraints{s}.listUnrelaxed(ctx, connection, bound.Table)
		if relaxes {
			plan.problems.add(s.name, checkConstraintOwners(plan.unrelaxed, connection.Config().User))
		}
		return err
	})
}

func inspectShards(ctx context.Context, plan *cutoverPlan, peers []*Store, isDryRun bool) (err error) {
	if len(peers) == 0 {
		return nil
	}
	if plan.blueprint, err = (tableDefinition{peers[0]}).readBlueprint(ctx); err != nil {
		return err
	}
	problems := make([][]Problem, len(peers))
	err = forEachStore(peers, func(index int, peer *Store) error {
		if !isDryRun {
			if err := retryWhileLocked(ctx, func() error { return mirrorPartitions(ctx, peer) }); err != nil {
				return err
			}
		}
		return peer.binder.connectBound(ctx, peer.pools.sink, func(connection *pgx.Conn, bound *binding) (err error) {
			if err = requireUnaltered(ctx, peer, connection, bound); err == nil {
				problems[index], err = tableDefinition{peer}.compare(ctx, connection, plan.blueprint)
			}
			return err
		})
	})
	for index, peer := range peers {
		plan.problems.add(peer.name, slices.DeleteFunc(problems[index], func(p Problem) bool { return !p.BlocksCutover }))
	}
	return err
}

// listReasons returns every reason to refuse the cutover, one to a line.
func (p *cutoverPlan) listReasons(relaxes bool) (reasons []string) {
	for _, problem := range p.problems.list() {
		reasons = append(reasons, problem.String())
	}
	if relaxes || len(p.unrelaxed) == 0 {
		return reasons
	}
	reasons = append(reasons, "these constraints cannot hold across shards; "+relaxAdvice+":")
	for _, constraint := range p.unrelaxed {
		reasons = append(reasons, "  "+constraint.String())
	}
	return reasons
}

// queueFenceCheck makes a transaction that fences shards of the total table fail if the table's definition has changed
// since their last checkCutover.
func (g *handoffGuard) queueFenceCheck(batch *pgx.Batch, steps []change.Handoff) {
	var expected []any
	for _, step := range steps {
		if digest, isChecked := g.digests.Load(step.Shard); isChecked && step.Kind == change.RecordFence {
			expected = append(expected, digest)
		}
	}
	if len(expected) == 0 {
		return
	}
	batch.Queue(buildMigrationWait(g.store))
	batch.Queue(pgddl.DigestQuery, g.tableOID.Load()).QueryRow(func(row pgx.Row) error {
		var actual string
		err := row.Scan(&actual)
		if err == nil && slices.ContainsFunc(expected, func(digest any) bool { return digest != actual }) {
			return failure.New(failure.Refused, "the definition of the total table changed during the cutover")
		}
		return err
	})
}
