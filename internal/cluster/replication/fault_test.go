package replication_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first random fault schedule")
	seedCount = flag.Uint64("seed-count", 3, "number of random fault schedules")
)

func TestCutOffLeaderIsReplacedAndServesNoStaleRead(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(c testCluster, leader, follower *testNode){
		"outgoing": func(c testCluster, leader, follower *testNode) { c.Cut(leader, follower) },
		"incoming": func(c testCluster, leader, follower *testNode) { c.Cut(follower, leader) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, replicationtest.Options{})
			cut(c, c.Nodes[0], c.Nodes[1])
			cut(c, c.Nodes[0], c.Nodes[2])
			if err := c.Nodes[0].Group(testGroup).ConfirmRead(t.Context()); err == nil {
				t.Fatal("a leader without a quorum confirmed a read")
			}
			c.write(testGroup, "k", "new")
			c.Heal()
			c.requireValue(c.Nodes[0], "k", "new")
			c.WaitUntilHealthy()
		})
	}
}

func TestCutOffFollowerDoesNotDisturbTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Options{})
	term := getStatus(c.Nodes[0]).Term
	c.Cut(c.Nodes[0], c.Nodes[1])
	c.WaitUntil("n1 loses the leader", func() bool { return getStatus(c.Nodes[1]).Leader == "" })
	time.Sleep(time.Second)
	c.Heal()
	c.WaitUntilHealthy()
	if status := getStatus(c.Nodes[0]); status.Term != term {
		t.Fatalf("the term rose from %d to %d", term, status.Term)
	}
}

type registerInput struct {
	register string
	// value is empty for a read.
	value string
}

type registerOutput struct {
	previous  string
	isUnknown bool
}

var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		in, out := input.(registerInput), output.(registerOutput)
		isLegal := out.isUnknown || out.previous == state
		if in.value != "" {
			state = in.value
		}
		return isLegal, state
	},
}

// workload writes and reads a few registers in each group through random nodes, and records what it sees.
type workload struct {
	cluster testCluster
	groups  []uint32
	start   time.Time

	mutex   sync.Mutex
	history map[string][]porcupine.Operation
}

func (w *workload) runClient(ctx context.Context, client int, random *rand.Rand) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		time.Sleep(time.Millisecond)
		group, key := w.groups[random.IntN(len(w.groups))], fmt.Sprint("k", random.IntN(3))
		replica := w.cluster.Nodes[random.IntN(len(w.cluster.Nodes))].Group(group)
		if replica == nil {
			continue
		}
		input, value := registerInput{register: fmt.Sprint(group, key)}, fmt.Sprint(client, "/", sequence)
		callCtx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		callTime := time.Since(w.start)
		var result []byte
		var err error
		switch choice := random.IntN(20); {
		case choice < 8:
			if err = replica.ConfirmRead(callCtx); err == nil {
				result = []byte(replica.StateMachine().(mapMachine).Get(key))
			}
		case choice < 9:
			input.value = replicationtest.FormatAttachment([]byte(value))
			result, err = replica.ProposeAttachment(callCtx, []byte(key), []byte(value))
		default:
			input.value = value + strings.Repeat(".", 300)
			result, err = replica.Propose(callCtx, []byte(key+"="+input.value))
		}
		cancel()
		operation := porcupine.Operation{
			ClientId: client, Input: input, Call: int64(callTime),
			Output: registerOutput{previous: string(result), isUnknown: err != nil}, Return: int64(time.Since(w.start)),
		}
		if failure.Is(err, failure.OutcomeUnknown) {
			operation.Return = math.MaxInt64
		} else if err != nil {
			continue
		}
		w.mutex.Lock()
		w.history[input.register] = append(w.history[input.register], operation)
		w.mutex.Unlock()
	}
}

// check returns the number of operations. A write with an unknown outcome that nobody saw is left out: it may never have happened.
func (w *workload) check() (operationCount int) {
	for register, recorded := range w.history {
		isSeen := map[string]bool{}
		for _, operation := range recorded {
			isSeen[operation.Output.(registerOutput).previous] = true
		}
		var operations []porcupine.Operation
		for _, operation := range recorded {
			if operation.Return != math.MaxInt64 || isSeen[operation.Input.(registerInput).value] {
				operations = append(operations, operation)
			}
		}
		// Whatever overwrites an unseen write has an unknown outcome too, so leaving it out changes no known result.
		if result := porcupine.CheckOperationsTimeout(registerModel, operations, time.Minute); result != porcupine.Ok {
			w.cluster.t.Errorf("the history of register %s is %s (%d operations)", register, result, len(operations))
		}
		operationCount += len(operations)
	}
	return operationCount
}

// injectFault applies one random fault, and ends it. At most one disk is lost at a time.
func injectFault(c testCluster, random *rand.Rand, oldDisks map[*testNode]vfs.FS) {
	wait := func() { time.Sleep(time.Duration(random.IntN(900)) * time.Millisecond) }
	order := random.Perm(len(c.Nodes))
	node, other := c.Nodes[order[0]], c.Nodes[order[1]]
	switch fault := random.IntN(8); fault {
	case 0:
		c.Isolate(node)
	case 1:
		c.Cut(node, other)
		c.Cut(c.Nodes[order[2]], node)
	case 2:
		c.CutPower(random, node)
		wait()
		node.Start()
	case 3:
		c.CutPower(random, c.Nodes...)
		for _, index := range order {
			c.Nodes[index].Start()
		}
	case 4, 5:
		c.WaitUntilHealthy()
		c.Isolate(other)
		wait()
		disk := oldDisks[node]
		oldDisks[node] = node.CopyDisk()
		if node.Wipe(); fault == 5 && disk != nil {
			node.FS = disk
		}
		if random.IntN(2) == 0 {
			c.CutPower(random, c.Nodes[order[2]])
			defer c.Nodes[order[2]].Start()
		}
		node.Start()
		c.Heal()
	default:
		// The change is sent once and may fail or overlap with the next fault.
		leader, _ := c.WaitForLeader(testGroup)
		status := getStatus(leader)
		change := replication.MemberChange{Action: replication.AddMember, Node: node.Name}
		if len(status.Members) > 3 && !status.Members[3].Learner && !status.Members[0].Learner {
			change.Action = replication.RemoveMember
		}
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		_ = replication.ChangeMembers(ctx, c.Pool, leader.Address, testGroup, change)
	}
	wait()
	if random.IntN(3) == 0 {
		c.Isolate(other)
		wait()
	}
	c.Heal()
}

func TestRandomFaultsKeepHistoriesLinearizable(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const faultCount = 8
			groups := []uint32{testGroup, 8, 9}
			c := startCluster(t, replicationtest.Options{NodeCount: 4, Groups: groups, Configure: useSmallLog})
			w := &workload{cluster: c, groups: groups, start: time.Now(), history: map[string][]porcupine.Operation{}}
			ctx, stopClients := context.WithCancel(t.Context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer stopClients()
			for client := range 6 {
				clients.Go(func() { w.runClient(ctx, client, rand.New(rand.NewPCG(seed, uint64(client)+1))) })
			}
			random, oldDisks := rand.New(rand.NewPCG(seed, 0)), map[*testNode]vfs.FS{}
			for _, node := range c.Nodes {
				oldDisks[node] = node.CopyDisk()
			}
			for range faultCount {
				injectFault(c, random, oldDisks)
			}
			c.WaitUntilHealthy()
			stopClients()
			clients.Wait()
			for _, group := range groups {
				c.requireConvergence(group, c.listMembers(group)...)
			}
			t.Logf("checked %d operations under %d faults", w.check(), faultCount)
		})
	}
}

func (c testCluster) listMembers(group uint32) (nodes []*testNode) {
	leader, _ := c.WaitForLeader(group)
	for _, status := range leader.Host().Status() {
		for _, node := range c.Nodes {
			for _, member := range status.Members {
				if status.Group == group && member.Node == node.Name {
					nodes = append(nodes, node)
				}
			}
		}
	}
	return nodes
}
