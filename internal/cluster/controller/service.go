package controller

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	methodHeartbeat = "controller.heartbeat"
	methodSubmit    = "controller.submit"
	methodDescribe  = "controller.describe"
	methodHold      = "controller.hold_balancing"

	// heartbeatInterval is how long a heartbeat waits for a new State.
	heartbeatInterval = 300 * time.Millisecond
	// nodeTimeout without a heartbeat makes a node dead, and moves its leases.
	nodeTimeout       = 1500 * time.Millisecond
	reconcileInterval = 100 * time.Millisecond
)

// Heartbeat is a node's report, and its request for a State newer than Revision.
type Heartbeat struct {
	Node     config.Node `json:"node"`
	Revision uint64      `json:"revision"`
	// VerifyRevision is what the node's VerifyRevisionFile had at its start.
	VerifyRevision uint64 `json:"verify_revision,omitempty"`
	// Leads lists the groups that the node leads.
	Leads []uint32 `json:"leads"`
	// IsStopping gives up the node's leases before it exits.
	IsStopping bool `json:"stopping"`
	// SupportedVersion is the highest cluster version of the node's release.
	SupportedVersion clusterversion.Version `json:"supported_version"`
	// Problem, unless empty, follows the node's name in `status`. It needs cluster version 5.
	Problem string `json:"problem,omitempty"`
}

// Description is the State with what only the leader knows.
type Description struct {
	State  *State                `json:"state"`
	Health map[string]NodeHealth `json:"health"`
	Events []admin.Event         `json:"events"`
}

// NodeHealth is what a node's heartbeats show.
type NodeHealth struct {
	// Silence is the time since the last heartbeat, or since the leader took over.
	Silence time.Duration `json:"silence"`
	// HasReported is false until the current leader gets a heartbeat.
	HasReported bool     `json:"reported"`
	IsStopping  bool     `json:"stopping"`
	Leads       []uint32 `json:"leads"`
	// SupportedVersion and Problem are those of the last heartbeat.
	SupportedVersion clusterversion.Version `json:"supported_version"`
	Problem          string                 `json:"problem,omitempty"`
}

// IsAlive reports whether the node has not timed out.
func (h NodeHealth) IsAlive() bool { return h.Silence < nodeTimeout && !h.IsStopping }

// Service is the controller's work on one node. It acts only while the node leads the group.
type Service struct {
	cluster *config.Config
	host    *replication.Host
	// client is that of the same node.
	client *Client
	logger *slog.Logger

	// isLeading and reconciler, apart from its Gate, belong to RunPlacement.
	isLeading    bool
	reconciler   *placement.Reconciler
	readerMeters placement.Meters[string]

	mutex sync.Mutex
	// Silence is counted in reconcile ticks, so a pause of this process kills no node.
	health map[string]NodeHealth
}

// NewService registers the controller's methods.
func NewService(client *Client, host *replication.Host, server *rpc.Server, logger *slog.Logger) *Service {
	s := &Service{
		cluster: client.cluster, host: host, client: client, logger: logger, health: map[string]NodeHealth{},
		reconciler: newReconciler(client.cluster, client.router.Pool(), logger),
	}
	server.Handle(methodHeartbeat, rpc.RightNode, rpc.ServeJSON(s.serveHeartbeat))
	server.Handle(methodSubmit, rpc.RightNode, rpc.ServeJSON(func(ctx context.Context, _ string, body json.RawMessage) (admin.Empty, error) {
		var command Command
		if err := decodeWhole(body, &command); err != nil {
			return admin.Empty{}, failure.New(failure.Invalid, "this release cannot decode the command: %v", err)
		}
		return admin.Empty{}, s.Submit(ctx, command)
	}))
	server.Handle(methodDescribe, rpc.RightNode, rpc.ServeJSON(func(ctx context.Context, _ string, eventCount int) (Description, error) {
		return s.Describe(ctx, eventCount)
	}))
	server.Handle(methodHold, rpc.RightNode, rpc.ServeJSON(func(context.Context, string, admin.Empty) (admin.Empty, error) {
		_, _, err := s.findLeader()
		if err == nil {
			s.reconciler.Gate.Hold()
		}
		return admin.Empty{}, err
	}))
	return s
}

// findLeader returns the group if this node leads it.
func (s *Service) findLeader() (*replication.Group, *StateMachine, error) {
	group, err := s.host.Group(routing.ControllerGroup)
	if err != nil {
		return nil, nil, err
	}
	if !group.IsLeader() {
		return nil, nil, failure.New(failure.NotLeader, "the node does not lead the controller")
	}
	return group, group.StateMachine().(*StateMachine), nil
}

// Submit commits a command on the leader.
func (s *Service) Submit(ctx context.Context, command Command) error {
	group, _, err := s.findLeader()
	if err != nil {
		return err
	}
	if command.ID == "" {
		command.ID = rand.Text()
	}
	data, err := json.Marshal(command)
	if err == nil {
		_, err = group.Propose(ctx, data)
	}
	return err
}

// Describe returns the current state on the leader, with the last eventCount events.
func (s *Service) Describe(ctx context.Context, eventCount int) (Description, error) {
	group, machine, err := s.findLeader()
	if err == nil {
		err = group.ConfirmRead(ctx)
	}
	if err != nil {
		return Description{}, err
	}
	current, _ := machine.getImage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events := current.Events[max(0, len(current.Events)-max(0, eventCount)):]
	return Description{State: current.State, Health: cloneMap(s.health), Events: events}, nil
}

// serveHeartbeat returns nil if the State did not change within heartbeatInterval.
func (s *Service) serveHeartbeat(ctx context.Context, _ string, heartbeat Heartbeat) (*State, error) {
	_, machine, err := s.findLeader()
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	s.health[heartbeat.Node.Name] = NodeHealth{
		HasReported: true, IsStopping: heartbeat.IsStopping, Leads: heartbeat.Leads,
		SupportedVersion: heartbeat.SupportedVersion, Problem: heartbeat.Problem,
	}
	s.mutex.Unlock()
	current, changed := machine.getImage()
	if !reflect.DeepEqual(current.State.Nodes[heartbeat.Node.Name].Node, heartbeat.Node) {
		if err := s.Submit(ctx, Command{RegisterNode: &heartbeat.Node}); err != nil {
			return nil, err
		}
	}
	if err := s.recordOutage(ctx); err != nil {
		return nil, err
	}
	if err := s.raiseClusterVersion(ctx, current.State); err != nil {
		return nil, err
	}
	for _, revision := range []uint64{heartbeat.Revision, heartbeat.VerifyRevision} {
		if !current.State.hasLost(revision) {
			continue
		}
		if err := s.continueAbove(ctx, revision); err != nil {
			return nil, err
		}
	}
	if current.State.Revision <= heartbeat.Revision && !heartbeat.IsStopping {
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(heartbeatInterval):
		}
	}
	if current, _ = machine.getImage(); current.State.Revision > heartbeat.Revision {
		return current.State, nil
	}
	return nil, nil
}

// Run moves leases away from dead splitters until ctx ends.
func (s *Service) Run(ctx context.Context) {
	ticker := time.NewTicker(reconcileInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := s.reconcileLeases(ctx); err != nil && !failure.IsTransient(err) {
			s.logger.Warn("assign leases", "error", err)
		}
	}
}

func (s *Service) reconcileLeases(ctx context.Context) error {
	_, machine, err := s.findLeader()
	if err != nil {
		s.mutex.Lock()
		clear(s.health)
		s.mutex.Unlock()
		return err
	}
	current, _ := machine.getImage()
	splitters := s.advanceHealth(current.State)
	moves := planLeases(current.State.Leases, splitters, groupShardLeases(s.cluster), s.readerMeters.GetWeights())
	if len(moves) == 0 || !current.State.IsStarted && current.State.GetOperation() == nil {
		return nil
	}
	detail := fmt.Sprintf("%d leases moved", len(moves))
	if node, ok := moves[GetReaderLease(change.TotalLog)]; ok {
		detail += "; the source's reader is on " + node
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	return s.Submit(ctx, Command{AssignLeases: moves, Event: NewEvent("controller", "assign leases", detail)})
}

// advanceHealth adds one tick of silence to every node, and returns the splitters that can hold leases.
func (s *Service) advanceHealth(state *State) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders := map[string]bool{}
	for _, lease := range state.Leases {
		holders[lease.Node] = true
	}
	for name, health := range s.health {
		if state.Nodes[name].IsRemoved {
			health.Silence += reconcileInterval
			s.health[name] = health
		}
	}
	var splitters []string
	for _, node := range state.ListNodes(s.cluster) {
		health := s.health[node.Name]
		health.Silence += reconcileInterval
		s.health[node.Name] = health
		// After a change of leader, a node keeps its leases until it times out, but gets none before it reports.
		if node.HasRole(config.RoleSplitter) && health.IsAlive() && !node.IsDraining && (health.HasReported || holders[node.Name]) {
			splitters = append(splitters, node.Name)
		}
	}
	return splitters
}

// NewEvent returns an audit event with the current time.
func NewEvent(principal, action, detail string) *admin.Event {
	return &admin.Event{Time: time.Now().UTC(), Principal: principal, Action: action, Detail: detail}
}
