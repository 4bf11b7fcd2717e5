package controller

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/placement"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	// requestTimeout limits a request to a controller that has no quorum.
	requestTimeout = 5 * time.Second
	holdInterval   = placement.HoldDuration / 3
	// registrationTimeout is how long a starting node waits for the controller's members to report their configured addresses.
	registrationTimeout = 5 * time.Second
)

// Client is a node's connection to the controller, and its copy of the last State.
type Client struct {
	cluster *config.Config
	router  *routing.Router
	version *clusterversion.Gate
	// verifyRevision is Heartbeat.VerifyRevision.
	verifyRevision uint64

	mutex     sync.Mutex
	state     *State
	addresses map[string]string
	// changed is closed and replaced when state is.
	changed chan struct{}
	// firstOfferTime is when the controller first sent a State.
	firstOfferTime time.Time
	// lastContactTime is when the controller last answered a heartbeat, or else when the node started.
	lastContactTime time.Time
}

// NewClient returns a Client, whose Router has the configuration's routes until the controller sends newer ones.
func NewClient(cluster *config.Config, pool *rpc.Pool, version *clusterversion.Gate) (*Client, error) {
	c := &Client{cluster: cluster, version: version, changed: make(chan struct{}), lastContactTime: time.Now()}
	routes, err := c.setStateLocked(&State{})
	c.router = routing.NewRouter(pool, routes)
	return c, err
}

// Router returns a router that follows the controller's topology.
func (c *Client) Router() *routing.Router { return c.router }

// Version returns the node's cluster version, which follows the controller's.
func (c *Client) Version() *clusterversion.Gate { return c.version }

// GetState returns the last State, and a channel that is closed when there is a newer one.
func (c *Client) GetState() (*State, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state, c.changed
}

// ResolveAddress returns the address of the named node, or "" if it is unknown.
func (c *Client) ResolveAddress(name string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addresses[name]
}

func (c *Client) setStateLocked(state *State) (routing.Routes, error) {
	var nodes []config.Node
	c.state, c.addresses = state, map[string]string{}
	for _, record := range state.ListNodes(c.cluster) {
		nodes = append(nodes, record.Node)
		c.addresses[record.Name] = record.Address
	}
	groups := state.ListGroups(c.cluster)
	if state.Revision == 0 {
		c.addCandidates(groups)
	}
	routes, err := c.cluster.BuildRoutes(nodes, groups, state.Revision)
	routes.AppliesDefaults = c.cluster.PostgreSQL != nil
	routes.HasValidators = c.cluster.PostgreSQL != nil
	routes.ClusterVersion = max(state.ClusterVersion, c.version.GetActive())
	return routes, err
}

// addCandidates adds to the initial groups the nodes that they may have moved to, which only the controller knows.
// It does so for the controller itself, and for each group with a member that the configuration no longer lists.
func (c *Client) addCandidates(groups map[uint32][]string) {
	for group, members := range groups {
		if group != routing.ControllerGroup && !slices.ContainsFunc(members, func(name string) bool { return c.addresses[name] == "" }) {
			continue
		}
		for _, node := range c.cluster.ListNodes(config.GetGroupRole(group)) {
			if !slices.Contains(members, node.Name) {
				groups[group] = append(slices.Clip(groups[group]), node.Name)
			}
		}
	}
}

// checkFirstStateLocked refuses a State in which a member of the controller has another address than the configured one.
// After the addresses of a stopped cluster were changed, that State would cut the node off from the controller for good.
// If the difference outlasts registrationTimeout, it is the configuration that is out of date.
func (c *Client) checkFirstStateLocked(state *State) error {
	if c.firstOfferTime.IsZero() {
		c.firstOfferTime = time.Now()
	}
	for _, name := range state.ListGroups(c.cluster)[routing.ControllerGroup] {
		recorded, configured := state.Nodes[name].Address, c.addresses[name]
		if recorded != "" && configured != "" && recorded != configured && time.Since(c.firstOfferTime) < registrationTimeout {
			return failure.New(failure.Unavailable, "node %s has not reported its address %s yet", name, configured)
		}
	}
	return nil
}

func (c *Client) acceptState(state *State) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state == nil || state.Revision <= c.state.Revision {
		return nil
	}
	if c.state.Revision == 0 {
		if err := c.checkFirstStateLocked(state); err != nil {
			return err
		}
	}
	if err := c.version.Raise(state.ClusterVersion); err != nil {
		return err
	}
	routes, err := c.setStateLocked(state)
	c.router.SetRoutes(routes)
	close(c.changed)
	c.changed = make(chan struct{})
	return err
}

// SendHeartbeat reports to the controller, and takes a newer State if there is one within heartbeatInterval.
func (c *Client) SendHeartbeat(ctx context.Context, heartbeat Heartbeat) error {
	current, _ := c.GetState()
	heartbeat.Revision, heartbeat.SupportedVersion = current.Revision, clusterversion.Newest
	heartbeat.VerifyRevision = c.verifyRevision
	state, err := call[*State](ctx, c, methodHeartbeat, heartbeat)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	c.lastContactTime = time.Now()
	c.mutex.Unlock()
	return c.acceptState(state)
}

// Submit commits a command once.
func (c *Client) Submit(ctx context.Context, command Command) error {
	command.ID = rand.Text()
	_, err := call[admin.Empty](ctx, c, methodSubmit, command)
	return err
}

// Describe returns the controller's current state with the last eventCount events.
func (c *Client) Describe(ctx context.Context, eventCount int) (Description, error) {
	description, err := call[Description](ctx, c, methodDescribe, eventCount)
	if err != nil {
		return description, err
	}
	return description, c.acceptState(description.State)
}

// HoldBalancing waits for the balancing moves in progress, and prevents others until release is called or ctx ends.
// It waits at most holdInterval and ignores errors: a move during a handoff costs only latency.
func (c *Client) HoldBalancing(ctx context.Context) (release func()) {
	ctx, release = context.WithCancel(ctx)
	renewHold := func() {
		ctx, cancel := context.WithTimeout(ctx, holdInterval)
		defer cancel()
		_, _ = call[admin.Empty](ctx, c, methodHold, admin.Empty{})
	}
	ticker := time.NewTicker(holdInterval)
	renewHold()
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
				renewHold()
			}
		}
	}()
	return release
}

func call[Result any](ctx context.Context, c *Client, method string, request any) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return rpc.CallJSON[Result](request, func(body []byte) ([]byte, error) {
		return c.router.Call(ctx, routing.ControllerGroup, method, body)
	})
}
