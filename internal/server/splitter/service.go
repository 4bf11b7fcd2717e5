// Package splitter is the splitter role. It runs the readers and the copy that its leases give it,
// executes range tasks for any coordinator, and serves the operator's commands. The split needs nothing on its disk.
package splitter

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/catchup"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Options configures a Service.
type Options struct {
	Cluster  *config.Config
	NodeName string
	Schema   *schema.Schema
	Topology *change.Topology
	Hooks    Hooks
	// Controller is kept current by the node's heartbeats.
	Controller     *controller.Client
	SpoolDirectory string
	MemoryBytes    int64
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
	// LostWriteDirectory gets the acknowledged writes that a repair discards.
	LostWriteDirectory string
}

// Hooks are the steps that a back end adds to the operator's commands. Each may be nil.
type Hooks struct {
	// FindSchema returns the schema of the group's table that a key belongs to, or nil if that is not known.
	FindSchema func(key []byte) *schema.Schema
	// Check returns the back end's own preflight findings.
	Check func(ctx context.Context) []admin.Finding
	// CheckStart returns Refused for those findings that prevent a start, and not only a cutover.
	CheckStart func(ctx context.Context) error
	// Prepare and CleanUp are those of lifecycle.Driver.
	Prepare func(ctx context.Context) error
	CleanUp func(ctx context.Context, target change.Target) error
	// RenewClaim and CheckClaim are nil unless other clusters can reach the source.
	RenewClaim func(ctx context.Context) error
	CheckClaim func(ctx context.Context, maxAge time.Duration) error
	// Migrator is nil unless a table is in a SQL database.
	Migrator Migrator
	// BeforeHandoff runs before a cutover or a rollback is checked.
	BeforeHandoff func(ctx context.Context)
	// PrepareCutover scans what a cutover needs scanned. It precedes BeforeHandoff, and has no time limit.
	PrepareCutover func(ctx context.Context, request handoff.Request) error
}

// Service is the splitter role of one node.
type Service struct {
	Options
	tasks        *taskDispatcher
	verification *verificationRunner
	supervisor   *recovery.Supervisor
	stateCache   stream.StateCache
	// nextCatchUpTime, unless nil, is the earliest start of serveCatchUp.
	nextCatchUpTime atomic.Pointer[time.Time]
	// shardMigration is the last result of findLostShardMigration. Only reissueLostCommands uses it.
	shardMigration *lifecycle.Operation

	mutex       sync.Mutex
	readers     map[change.LogID]*stream.Reader
	coordinator *backfill.Coordinator
}

// New registers the splitter's methods. Run starts its leased work.
func New(options Options, server *rpc.Server) *Service {
	s := &Service{Options: options, readers: map[change.LogID]*stream.Reader{}}
	s.tasks, s.verification = newTaskDispatcher(s, server), &verificationRunner{service: s}
	s.Topology.SaveWrites, s.Topology.Version = s.saveDiscardedWrites, s.Controller.Version()
	s.supervisor = s.newSupervisor()
	server.Handle(methodReport, rpc.RightNode, rpc.ServeJSON(s.serveReport))
	server.Handle(controller.MethodReaderLoads, rpc.RightNode, rpc.ServeJSON(s.serveReaderLoads))
	server.Handle(catchup.Method, rpc.RightNode, rpc.ServeJSON(s.serveCatchUp))
	server.Handle(admin.MethodStatus, rpc.RightRead, rpc.ServeJSON(s.serveStatus))
	server.Handle(admin.MethodWait, rpc.RightRead, rpc.ServeJSON(s.serveWait))
	server.Handle(admin.MethodAudit, rpc.RightRead, rpc.ServeJSON(s.serveAudit))
	server.Handle(admin.MethodQueries, rpc.RightRead, rpc.ServeJSON(s.serveQueries))
	server.Handle(admin.MethodClearQueries, rpc.RightAdmin, rpc.ServeJSON(s.serveClearQueries))
	server.Handle(admin.MethodCheck, rpc.RightAdmin, rpc.ServeJSON(s.serveCheck))
	server.Handle(admin.MethodStart, rpc.RightAdmin, rpc.ServeJSON(s.serveStart))
	server.Handle(admin.MethodPause, rpc.RightAdmin, rpc.ServeJSON(s.servePause))
	server.Handle(admin.MethodThrottle, rpc.RightAdmin, rpc.ServeJSON(s.serveThrottle))
	server.Handle(admin.MethodHandoff, rpc.RightAdmin, rpc.ServeJSON(s.serveHandoff))
	server.Handle(admin.MethodRebuild, rpc.RightAdmin, rpc.ServeJSON(s.serveRebuild))
	server.Handle(admin.MethodAbort, rpc.RightAdmin, rpc.ServeJSON(s.serveAbort))
	server.Handle(admin.MethodMigrate, rpc.RightAdmin, rpc.ServeJSON(s.serveMigrate))
	server.Handle(admin.MethodFinish, rpc.RightAdmin, rpc.ServeJSON(s.serveFinish))
	server.Handle(admin.MethodDrain, rpc.RightAdmin, rpc.ServeJSON(s.serveDrain))
	server.HandleStream(admin.MethodVerify, rpc.RightAdmin, s.serveVerify)
	options.Metrics.MustRegister(statusCollector{s})
	return s
}

func (s *Service) getState() *controller.State {
	state, _ := s.Controller.GetState()
	return state
}

func (s *Service) getPool() *rpc.Pool { return s.Controller.Router().Pool() }

// mapParallel returns the results of convert on every input, run concurrently.
func mapParallel[In, Out any](inputs []In, convert func(In) Out) []Out {
	outputs := make([]Out, len(inputs))
	var group sync.WaitGroup
	for i, input := range inputs {
		group.Go(func() { outputs[i] = convert(input) })
	}
	group.Wait()
	return outputs
}

// findSchema returns the schema that decodes key, or else that of the main table.
func (s *Service) findSchema(key []byte) *schema.Schema {
	if s.Hooks.FindSchema == nil {
		return s.Schema.GetLatest()
	}
	return cmp.Or(s.Hooks.FindSchema(key), s.Schema.GetLatest())
}
