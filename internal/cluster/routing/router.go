package routing

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
	// Beyond failoverDuration each delay is up to maxOutageJitter longer. The calls that pile up in an outage
	// would otherwise take the CPU of their client, and of the nodes while those replay their logs.
	failoverDuration = 2 * time.Second
	maxOutageJitter  = 500 * time.Millisecond
	// An overloaded node is asked again ever more rarely, because each attempt sends it the whole request.
	minOverloadDelay = 20 * time.Millisecond
	maxOverloadDelay = 500 * time.Millisecond
	// refreshInterval limits how often failing calls ask for new Routes.
	refreshInterval = 2 * time.Second
)

// Router remembers which replica last served each group. It is safe for concurrent use.
type Router struct {
	pool    *rpc.Pool
	routes  atomic.Pointer[Routes]
	leaders sync.Map // group to address
	seeds   []string
	// outages maps a group with failing calls to a channel that is closed when one of them gets an answer.
	outages sync.Map
	// lastRefresh is in Unix nanoseconds.
	lastRefresh atomic.Int64
	// refreshCount makes the refreshes ask the nodes in turn.
	refreshCount atomic.Uint64
	hedging      hedgePolicy
}

// NewRouter returns a Router that starts from routes.
func NewRouter(pool *rpc.Pool, routes Routes) *Router {
	router := &Router{pool: pool}
	router.routes.Store(&routes)
	return router
}

// Connect returns a Router with the routes of the first seed address that answers. It tries each one once.
// From then on, pool connects only to nodes with that one's schema.
func Connect(ctx context.Context, pool *rpc.Pool, seeds []string) (*Router, error) {
	err := error(failure.New(failure.Invalid, "no node address is given"))
	var failures AuthenticationFailures
	for _, address := range seeds {
		var routes Routes
		if routes, err = fetchRoutes(ctx, pool, address); err == nil {
			pool.SetLayout(routes.ComputeLayout())
			router := NewRouter(pool, routes)
			router.seeds = seeds
			return router, nil
		}
		if !failures.IsRetryable(err, address, len(seeds)) {
			return nil, err
		}
		err = failure.New(failure.Unavailable, "none of the %d node addresses answers; the last error is: %v", len(seeds), err)
	}
	return nil, cmp.Or(failures.LastErr, err)
}

func fetchRoutes(ctx context.Context, pool *rpc.Pool, address string) (Routes, error) {
	var routes Routes
	body, err := pool.Call(ctx, address, 0, MethodRoutes, nil)
	if err == nil {
		err = json.Unmarshal(body, &routes)
	}
	return routes, err
}

// Pool returns the Router's connections.
func (r *Router) Pool() *rpc.Pool { return r.pool }

// Routes returns the current routes, which the caller must not modify.
func (r *Router) Routes() *Routes { return r.routes.Load() }

// IsVersionActive reports whether the routes show that the cluster has reached version. If they do not, a Router from
// Connect asks for newer ones in the background, because nothing else tells it of an upgrade.
func (r *Router) IsVersionActive(version clusterversion.Version) bool {
	isActive := r.Routes().ClusterVersion >= version
	if !isActive && len(r.seeds) > 0 {
		r.startRefresh()
	}
	return isActive
}

// SetRoutes replaces the routes if the new ones have a higher Revision.
func (r *Router) SetRoutes(routes Routes) {
	for {
		current := r.routes.Load()
		if routes.Revision <= current.Revision || r.routes.CompareAndSwap(current, &routes) {
			return
		}
	}
}

// ConnectAll connects to each node that has a replica of a table or of the index, one after the other. It ignores failures.
func (r *Router) ConnectAll(ctx context.Context) {
	isTried := map[string]bool{}
	for group, replicas := range r.Routes().Groups {
		for _, replica := range replicas {
			if group != ControllerGroup && !isTried[replica.Address] {
				isTried[replica.Address] = true
				_ = r.pool.Connect(ctx, replica.Address)
			}
		}
	}
}

// Replicas returns the replicas of group.
func (r *Router) Replicas(group uint32) []Replica { return r.Routes().Groups[group] }

// GetLeader returns the address that last served group, or else that of its preferred leader.
func (r *Router) GetLeader(group uint32) string {
	if address, ok := r.leaders.Load(group); ok {
		return address.(string)
	}
	return r.findNext(group, "")
}

// findNext returns the address of the replica after the one at address.
func (r *Router) findNext(group uint32, address string) string {
	replicas := r.Replicas(group)
	if len(replicas) == 0 {
		return ""
	}
	i := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.Address == address })
	return replicas[(i+1)%len(replicas)].Address
}

// Call sends an idempotent request to the group's leader. It retries transient errors on the replicas until ctx ends,
// and then returns OutcomeUnknown if any attempt may have been applied, and otherwise Unavailable or Overloaded.
func (r *Router) Call(ctx context.Context, group uint32, method string, body []byte) ([]byte, error) {
	result, _, err := r.CallTracked(ctx, group, method, body)
	return result, err
}

// CallTracked is Call, and also reports whether an attempt's outcome is unknown. That can be so beside a definite error such as WrongOwner.
func (r *Router) CallTracked(ctx context.Context, group uint32, method string, body []byte) (result []byte, isUnknown bool, err error) {
	isUnknown, err = r.Retry(ctx, group, func(address string) (err error) {
		result, err = r.pool.Call(ctx, address, group, method, body)
		return err
	})
	return result, isUnknown, err
}

// Retry is CallTracked for any kind of attempt on a replica's address.
func (r *Router) Retry(ctx context.Context, group uint32, attempt func(address string) error) (isUnknown bool, err error) {
	address := r.GetLeader(group)
	if address == "" {
		return false, failure.New(failure.Invalid, "the cluster has no %s", FormatGroup(group))
	}
	backoff := wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}
	overloadBackoff := wait.Backoff{MinDelay: minOverloadDelay, MaxDelay: maxOverloadDelay}
	var waited time.Duration
	// Each shortcut is taken once, so that a call that fails for a reason of its own still backs off.
	mayWakeEarly, mayFollowAtOnce, firstAddress := true, true, address
	var failures AuthenticationFailures
	for attemptCount := 1; ; attemptCount++ {
		if err = attempt(address); err == nil || !failures.IsRetryable(err, address, len(r.Replicas(group))) {
			if attemptCount > 1 {
				r.leaders.Store(group, address)
				if ended, found := r.outages.LoadAndDelete(group); found {
					close(ended.(chan struct{}))
				}
			}
			return isUnknown, err
		}
		last := failure.From(err)
		isUnknown = isUnknown || last.Code == failure.OutcomeUnknown
		switch {
		case last.Leader != "" && last.Leader != address:
			address = last.Leader
		case last.Code != failure.Overloaded:
			address = r.findNext(group, address)
		}
		if last.Code == failure.Overloaded {
			if delay := overloadBackoff.NextDelay(); !r.sleep(ctx, delay/2+rand.N(delay/2), nil) {
				return isUnknown, newExpiredError(group, last, isUnknown)
			}
		} else if mayFollowAtOnce && attemptCount > 2 && address == last.Leader && address != firstAddress {
			mayFollowAtOnce = false
		} else if attemptCount > 2 || ctx.Err() != nil {
			// The first redirects are followed at once.
			delay := backoff.NextDelay()
			waited += delay
			var ended chan struct{}
			if mayWakeEarly {
				ended = r.watchOutage(group)
			}
			if !r.sleep(ctx, computeRetryDelay(delay, waited), ended) {
				if failures.LastErr != nil {
					last = failure.From(failures.LastErr)
				}
				return isUnknown, newExpiredError(group, last, isUnknown)
			}
			select {
			case <-ended:
				address, mayWakeEarly = r.GetLeader(group), false
			default:
			}
			if 2*delay >= maxRetryDelay {
				r.startRefresh()
			}
		}
	}
}

// computeRetryDelay extends delay once a call's delays add up to more than a failover takes.
func computeRetryDelay(delay, delaySum time.Duration) time.Duration {
	if delaySum <= failoverDuration {
		return delay
	}
	return delay + rand.N(maxOutageJitter)
}

func (r *Router) watchOutage(group uint32) chan struct{} {
	ended, _ := r.outages.LoadOrStore(group, make(chan struct{}))
	return ended.(chan struct{})
}

// sleep returns true after delay, or as soon as wake is closed.
func (r *Router) sleep(ctx context.Context, delay time.Duration, wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-ctx.Done():
		return false
	case <-r.pool.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func newExpiredError(group uint32, last *failure.Error, isUnknown bool) error {
	code := failure.Unavailable
	if isUnknown {
		code = failure.OutcomeUnknown
	} else if last.Code == failure.Overloaded {
		code = failure.Overloaded
	}
	return &failure.Error{Code: code, Message: fmt.Sprintf("%s did not answer in time: %s", FormatGroup(group), last.Message)}
}

// startRefresh asks a node for newer routes in the background, in case a group has moved.
func (r *Router) startRefresh() {
	last, now := r.lastRefresh.Load(), time.Now().UnixNano()
	if time.Duration(now-last).Abs() < refreshInterval || !r.lastRefresh.CompareAndSwap(last, now) {
		return
	}
	addresses := slices.Clone(r.seeds)
	for _, replica := range r.Replicas(ControllerGroup) {
		addresses = append(addresses, replica.Address)
	}
	if len(addresses) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), refreshInterval)
		defer cancel()
		if routes, err := fetchRoutes(ctx, r.pool, addresses[r.refreshCount.Add(1)%uint64(len(addresses))]); err == nil {
			r.SetRoutes(routes)
		}
	}()
}
