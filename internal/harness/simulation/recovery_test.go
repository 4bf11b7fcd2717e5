package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// firstRecoverySeed starts the seeds whose schedules have forced recoveries besides their other faults.
const firstRecoverySeed = 1 << 32

// image is a store's contents at one time.
type image struct {
	*memorystore.Image
	at time.Duration
}

func (w *world) takeImage(n *node) image { return image{n.store.TakeImage(), time.Since(w.start)} }

var requiredRecoveryEvents = []string{
	"recovery of the total table", "recovery of a shard", "recovery of a search partition", "restart without a loss",
	"repeated recovery", "recovery of both tables", "recovery that loses a handoff", "recovery during a fence",
	"recovery that loses writes", "skipped epoch", "voided verify", "accepted loss",
}

func TestSchedulesWithForcedRecoveries(t *testing.T) {
	checkSeeds(t, firstRecoverySeed+*firstSeed, *seedCount, requiredRecoveryEvents)
}

// firstVersion2Seed starts the recovery seeds whose restarts have the form of cluster version 2, as in the Raft log of an earlier release.
const firstVersion2Seed = firstRecoverySeed + 1<<30

func TestSchedulesWithRestartsOfVersion2(t *testing.T) {
	checkSeeds(t, firstVersion2Seed+*firstSeed, *seedCount, requiredRecoveryEvents)
}

// An index is restored to its empty state with a restart without HasNoExemption, as in OpenSearch, and gets a delayed Join.
func TestScheduleThatRestoresAnEmptyIndexWithARestartOfVersion2(t *testing.T) {
	checkSeeds(t, 5368710380, 1, nil)
}

// Each seed restores a store to its empty state. An index then gets a delayed Join from before, or a log would issue
// positions again. In the last one the total table is erased while a shard's copy is incomplete.
func TestSchedulesThatRestoreAnEmptyStore(t *testing.T) {
	for _, seed := range []uint64{4295930640, 4295931677, 4295946624, 4295951214, 4294972126} {
		checkSeeds(t, seed, 1, nil)
	}
}

// startRecoveryServices starts what each table's leader runs, and the supervisor.
func (w *world) startRecoveryServices() {
	for log := change.TotalLog; int(log) < w.profile.shardCount; log++ {
		confirm := func(ctx context.Context, topology *change.Topology, _ uint64) {
			for wait.Sleep(ctx, 20*time.Millisecond) {
				if state, err := w.getNode(log).store.GetState(ctx); err == nil && state.HasUnconfirmedShard() {
					if err := recovery.ConfirmTable(ctx, topology, log); failure.Is(err, failure.Halted) {
						w.restoreLaterImages()
						w.acceptLoss(ctx, topology, err)
					}
				}
			}
		}
		w.confirmers = append(w.confirmers, w.startService("leader of "+log.String(), confirm))
	}
	w.startService("supervisor", func(ctx context.Context, topology *change.Topology, _ uint64) {
		voidVerify := func(context.Context, string) error {
			w.count("voided verify")
			return nil
		}
		supervisor := recovery.Supervisor{Topology: topology, VoidVerify: voidVerify, Logger: slog.New(slog.DiscardHandler)}
		supervisor.Run(ctx)
	})
}

// injectRecoveries restores stores from earlier images until the faults end.
func (w *world) injectRecoveries() {
	random := w.newRandom("recoveries")
	sleep := func() bool {
		limit := choose(random, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second)
		return wait.Sleep(w.context, drawDuration(random, limit)) && !w.isHealed.Load()
	}
	for sleep() {
		nodes := []*node{choose(random, w.nodes...)}
		if nodes[0].target.Log >= 0 && random.IntN(3) == 0 {
			nodes = append(nodes, w.getNode(change.TotalLog))
		}
		w.waitForFenceAtRandom(random, nodes[0])
		var images []image
		for _, n := range nodes {
			images = append(images, w.takeImage(n))
		}
		if random.IntN(5) == 0 {
			w.count("restart without a loss")
			w.restoreImages(random, nodes, nil)
			continue
		}
		for restoreCount := 0; (restoreCount == 0 || random.IntN(3) == 0) && sleep(); restoreCount++ {
			w.waitForFenceAtRandom(random, nodes[0])
			if w.restoreImages(random, nodes, images); restoreCount > 0 {
				w.count("repeated recovery")
			}
			if random.IntN(3) == 0 && wait.Sleep(w.context, drawDuration(random, 30*time.Millisecond)) {
				choose(random, w.confirmers...).freeze(drawDuration(random, maxFaultLength/4))
			}
		}
	}
}

// waitForFenceAtRandom sometimes waits up to a second for a handoff at n, which lasts only milliseconds.
func (w *world) waitForFenceAtRandom(random *rand.Rand, n *node) {
	isFenced := func(shard change.ShardState) bool { return shard.Fence != 0 }
	for range choose(random, 0, 0, 500) {
		state, err := n.store.GetState(w.context)
		if err != nil || slices.ContainsFunc(state.Shards, isFenced) || w.isHealed.Load() {
			return
		}
		wait.Sleep(w.context, maxHealthyDelay)
	}
}

// restoreImages restores each node from its image. Without images the nodes restart as they are.
func (w *world) restoreImages(random *rand.Rand, nodes []*node, images []image) {
	for i, n := range nodes {
		current := w.takeImage(n)
		restart := &change.Restart{Nonce: random.Uint64N(change.MinJump), IsForced: images != nil && random.IntN(2) == 0}
		restart.HasNoExemption = w.seed&firstVersion2Seed != firstVersion2Seed
		if images == nil {
			n.store.RestoreImage(current.Image, restart)
			continue
		}
		before, after := current.State, images[i].State
		events := map[string]bool{
			"recovery of the total table": n.target.Log == change.TotalLog, "recovery of a shard": n.target.Log >= 0,
			"recovery of a search partition": n.target.Log == change.NoLog, "recovery of both tables": i > 0,
			"recovery that loses writes": after.Head < before.Head,
		}
		for j, shard := range after.Shards {
			if before.Shards[j].Epoch > shard.Epoch {
				events["recovery that loses a handoff"] = true
			}
			if before.Shards[j].Fence != 0 || shard.Fence != 0 {
				events["recovery during a fence"] = true
			}
		}
		for event, hasOccurred := range events {
			if hasOccurred {
				w.count(event)
			}
		}
		w.mutex.Lock()
		w.losses = append(w.losses, loss{
			node: n, image: images[i], at: current.at, isOnlyCopy: map[int]bool{}, isForced: restart.IsForced,
		})
		n.replaced = append(n.replaced, current)
		w.mutex.Unlock()
		n.store.RestoreImage(images[i].Image, restart)
		w.trace(func() string { return fmt.Sprintf("%s goes from %+v to %+v", n.name, before, after) })
		w.observe(n)
	}
}

// acceptLoss runs the `cluster recover` commands that halt advises.
func (w *world) acceptLoss(ctx context.Context, topology *change.Topology, halt error) {
	if !w.hasLosses() {
		w.reportViolation("promise 3: a restart without a loss needs the operator: %v", halt)
	}
	w.checkHalts()
	for log := change.TotalLog; int(log) < w.profile.shardCount; log++ {
		if strings.Contains(halt.Error(), "cluster recover "+log.String()+" ") && recovery.AcceptLoss(ctx, topology.GetStore(log)) == nil {
			w.count("accepted loss")
		}
	}
}

// checkHalts requires that each table whose loss the operator has to accept now was restored without an acceptance,
// or that the other table was restored later, which can bring back another history.
func (w *world) checkHalts() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for shard := range w.profile.shardCount {
		tables := []*node{w.getNode(change.TotalLog), w.getNode(change.LogID(shard))}
		halt := recovery.CheckComparison(w.takeImage(tables[0]).State, w.takeImage(tables[1]).State)
		for i, n := range tables {
			if halt == nil || !strings.Contains(halt.Error(), "cluster recover "+n.name+" ") {
				continue
			}
			isExplained := false
			for _, l := range w.losses {
				switch {
				case l.node == n:
					// A restore of this instant may not have reached the store yet.
					isExplained = !l.isForced || l.at == time.Since(w.start)
				case l.node == tables[1-i] && len(n.replaced) > 0:
					isExplained = true
				}
			}
			if !isExplained {
				w.violations = append(w.violations, fmt.Sprint("promise 3: no unaccepted loss explains the halt: ", halt))
			}
		}
	}
}

// restoreLaterImages follows the advice of a recovery that has halted, because neither table of a shard is complete.
func (w *world) restoreLaterImages() {
	for shard := range w.profile.shardCount {
		isCopied := func(held image) bool {
			// A total table that was erased has the ranges of a new one, and none of the rows.
			state := held.State.FindShard(shard)
			return state.Copied.Covers(change.KeyRange{}) && !state.Recovery.IsBlank
		}
		tables := []*node{w.getNode(change.TotalLog), w.getNode(change.LogID(shard))}
		if slices.ContainsFunc(tables, func(n *node) bool { return isCopied(w.takeImage(n)) }) {
			continue
		}
		var latest image
		var owner *node
		w.mutex.Lock()
		for _, n := range tables {
			for _, replaced := range n.replaced {
				if isCopied(replaced) && replaced.at >= latest.at {
					latest, owner = replaced, n
				}
			}
		}
		w.mutex.Unlock()
		if owner != nil {
			w.count("halted recovery")
			w.restoreImages(w.newRandom(fmt.Sprint("operator", time.Since(w.start))), []*node{owner}, []image{latest})
		}
	}
}
