package splitter

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const (
	methodCopyTask   = "splitter.copy_task"
	methodVerifyTask = "splitter.verify_task"
	// A copy task holds about one range in memory, and the tasks share half of the node's budget.
	maxSlotCount    = 4
	rangesPerBudget = 2 * maxSlotCount
	// minSlotBytes is the budget per task, whose chunk writers need about 30 MiB however small its range is.
	minSlotBytes = 64 << 20
	// maxRangeBytes lets an ordinary range that is all in one shard fit in an attachment. A task ends a larger one early.
	maxRangeBytes = 160 << 20
)

// taskDispatcher runs range tasks on this node, and sends a coordinator's tasks to the least busy splitter.
type taskDispatcher struct {
	service   *Service
	slotCount int
	failed    failedNodes

	mutex sync.Mutex
	// runningCounts is keyed by node name.
	runningCounts map[string]int
}

func newTaskDispatcher(s *Service, server *rpc.Server) *taskDispatcher {
	d := &taskDispatcher{
		service: s, slotCount: min(max(min(admission.GetCoreCount()/2, int(s.MemoryBytes/minSlotBytes)), 1), maxSlotCount),
		runningCounts: map[string]int{},
	}
	d.failed.probe, d.failed.stopped = d.probeSplitter, s.getPool().Done()
	attachments := replication.NewAttachmentServer(s.NodeName, server)
	server.HandleStream(methodCopyTask, rpc.RightNode, serveTask(d.slotCount, func(ctx context.Context, task backfill.Task) (backfill.Result, error) {
		if err := s.adoptGeneration(ctx, task.Generation); err != nil {
			return backfill.Result{}, err
		}
		ctx = replication.WithAttachmentServer(ctx, attachments)
		return backfill.RunTask(ctx, s.Topology, task)
	}))
	server.HandleStream(methodVerifyTask, rpc.RightNode, serveTask(d.slotCount, func(ctx context.Context, task verify.Task) (verify.Result, error) {
		if err := s.adoptGeneration(ctx, task.Generation); err != nil {
			return verify.Result{}, err
		}
		return verify.RunTask(ctx, s.Topology, task)
	}))
	return d
}

// serveTask runs at most slotCount tasks at a time, however many coordinators send them.
// It sends an empty item for each rangejob.ReportProgress.
func serveTask[Task, Result any](
	slotCount int, run func(context.Context, Task) (Result, error),
) func(context.Context, rpc.Request, func([]byte) error) ([]byte, error) {
	slots := semaphore.NewWeighted(int64(slotCount))
	serve := rpc.ServeJSON(func(ctx context.Context, _ string, task Task) (result Result, err error) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return result, err
		}
		defer slots.Release(1)
		return run(ctx, task)
	})
	return func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		// A send fails only on a closed connection, which also ends ctx.
		return serve(rangejob.WithProgressHandler(ctx, func() { _ = send(nil) }), request)
	}
}

func (d *taskDispatcher) executeCopy(ctx context.Context, task backfill.Task) (backfill.Result, error) {
	return rpc.CallJSON[backfill.Result](task, func(body []byte) ([]byte, error) { return d.dispatch(ctx, methodCopyTask, body) })
}

func (d *taskDispatcher) executeVerify(ctx context.Context, task verify.Task) (verify.Result, error) {
	return rpc.CallJSON[verify.Result](task, func(body []byte) ([]byte, error) { return d.dispatch(ctx, methodVerifyTask, body) })
}

// getParallelism assumes that the other splitters are as large as this one.
func (d *taskDispatcher) getParallelism() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.slotCount * len(d.listUsableLocked())
}

// listUsableLocked returns at least this node.
func (d *taskDispatcher) listUsableLocked() []routing.Replica {
	s := d.service
	nodes := s.getState().Nodes
	usable := slices.DeleteFunc(slices.Clone(s.Controller.Router().Routes().Splitters), func(splitter routing.Replica) bool {
		return nodes[splitter.Name].IsDraining || d.failed.contains(splitter.Name)
	})
	if len(usable) == 0 {
		return []routing.Replica{{Name: s.NodeName, Address: s.Controller.ResolveAddress(s.NodeName)}}
	}
	return usable
}

// probeSplitter implements failedNodes.probe. A splitter that was removed from the cluster needs no further probe.
func (d *taskDispatcher) probeSplitter(ctx context.Context, name string) error {
	splitters := d.service.Controller.Router().Routes().Splitters
	index := slices.IndexFunc(splitters, func(splitter routing.Replica) bool { return splitter.Name == name })
	if index < 0 {
		return nil
	}
	return d.service.getPool().Connect(ctx, splitters[index].Address)
}

func (d *taskDispatcher) dispatch(ctx context.Context, method string, body []byte) ([]byte, error) {
	d.mutex.Lock()
	chosen := slices.MinFunc(d.listUsableLocked(), func(a, b routing.Replica) int { return d.runningCounts[a.Name] - d.runningCounts[b.Name] })
	d.runningCounts[chosen.Name]++
	d.mutex.Unlock()
	// Stream tolerates a longer silence than Call, so a busy node does not lose its task.
	result, err := d.service.getPool().Stream(ctx, chosen.Address, 0, method, body, func([]byte) error {
		rangejob.ReportProgress(ctx)
		return nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runningCounts[chosen.Name]--
	if failure.IsTransient(err) && ctx.Err() == nil {
		d.failed.add(chosen.Name)
	}
	return result, err
}
