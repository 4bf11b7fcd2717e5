package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	retryDelay = 50 * time.Millisecond
	// retryWindow limits the retries after a request's first failure.
	retryWindow = 15 * time.Second
)

// Client sends commands to any splitter that answers. Every command is idempotent, and moves to another splitter if its own fails.
type Client struct{ router *routing.Router }

// NewClient returns a Client that uses router's connections.
func NewClient(router *routing.Router) *Client { return &Client{router: router} }

// Connect returns a Client with the command line's credentials.
func Connect(ctx context.Context, cluster *config.Config) (*Client, error) {
	pool, err := cluster.NewAdminPool("admin")
	if err != nil {
		return nil, err
	}
	router, err := routing.Connect(ctx, pool, cluster.ListAddresses())
	if err != nil {
		pool.Close()
		return nil, err
	}
	return NewClient(router), nil
}

// Router returns the Client's router.
func (c *Client) Router() *routing.Router { return c.router }

// Close ends the router's connections.
func (c *Client) Close() { c.router.Pool().Close() }

// GetStatus returns the cluster's status. Unreachable stores are reported in it.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, MethodStatus, Empty{}, nil)
}

// ListEvents returns the audit log, oldest first.
func (c *Client) ListEvents(ctx context.Context) ([]Event, error) {
	return call[[]Event](ctx, c, MethodAudit, Empty{}, nil)
}

// Check runs the preflight checks.
func (c *Client) Check(ctx context.Context) (CheckResult, error) {
	return call[CheckResult](ctx, c, MethodCheck, Empty{}, nil)
}

// Start starts the streams and the copy.
func (c *Client) Start(ctx context.Context) error { return c.sendCommand(ctx, MethodStart, Empty{}) }

// Wait returns once the condition holds.
func (c *Client) Wait(ctx context.Context, until Condition) error {
	return c.sendCommand(ctx, MethodWait, until)
}

// Pause stops the copy, or the stream to a sink.
func (c *Client) Pause(ctx context.Context, target string) error {
	return c.sendCommand(ctx, MethodPause, PauseRequest{Target: target, IsPaused: true})
}

// Resume undoes Pause.
func (c *Client) Resume(ctx context.Context, target string) error {
	return c.sendCommand(ctx, MethodPause, PauseRequest{Target: target})
}

// Throttle caps the copy's rate. 0 removes the cap.
func (c *Client) Throttle(ctx context.Context, rowsPerSecond int64) error {
	return c.sendCommand(ctx, MethodThrottle, rowsPerSecond)
}

// Verify compares all copies. Differences are a result, not an error. onProgress may be nil.
func (c *Client) Verify(ctx context.Context, request VerifyRequest, onProgress func(VerifyProgress)) (VerifyResult, error) {
	return call[VerifyResult](ctx, c, MethodVerify, request, func(item []byte) error {
		var progress VerifyProgress
		err := json.Unmarshal(item, &progress)
		if err == nil && onProgress != nil {
			onProgress(progress)
		}
		return err
	})
}

// Cutover moves the write side to the shards. It returns Refused, without touching writes, if that is not safe now.
func (c *Client) Cutover(ctx context.Context, request HandoffRequest) (HandoffResult, error) {
	request.ToShards = true
	return call[HandoffResult](ctx, c, MethodHandoff, request, nil)
}

// Rollback is Cutover in the other direction.
func (c *Client) Rollback(ctx context.Context, request HandoffRequest) (HandoffResult, error) {
	request.ToShards = false
	return call[HandoffResult](ctx, c, MethodHandoff, request, nil)
}

// Rebuild starts to refill "search", "total", "shard/N" or "copy/NAME". Wait with UntilCopied tells when it is done.
func (c *Client) Rebuild(ctx context.Context, target string) error {
	return c.sendCommand(ctx, MethodRebuild, target)
}

// Abort ends a split in which the source owns every shard, and empties the sinks.
func (c *Client) Abort(ctx context.Context) error { return c.sendCommand(ctx, MethodAbort, Empty{}) }

// Drain changes whether a node may hold replicas and leases.
func (c *Client) Drain(ctx context.Context, request DrainRequest) error {
	return c.sendCommand(ctx, MethodDrain, request)
}

// AcceptLoss calls MethodAcceptLoss.
func (c *Client) AcceptLoss(ctx context.Context, request AcceptLossRequest) ([]int, error) {
	return rpc.CallJSON[[]int](request, func(body []byte) ([]byte, error) { return c.router.Call(ctx, request.Group, MethodAcceptLoss, body) })
}

func (c *Client) sendCommand(ctx context.Context, method string, request any) error {
	_, err := call[Empty](ctx, c, method, request, nil)
	return err
}

// explainSilence names the splitters in the error of a call that reached none. Any other error is a splitter's answer.
func explainSilence(err error) error {
	if !rpc.IsConnectionFailure(err) {
		return err
	}
	return failure.New(failure.CodeOf(err), "no splitter answers, so the streams are stopped; start the splitter nodes. "+
		"The last error is: %v", err)
}

func call[Result any](ctx context.Context, c *Client, method string, request any, receive func([]byte) error) (Result, error) {
	return rpc.CallJSON[Result](request, func(body []byte) ([]byte, error) {
		var deadline time.Time
		var redirect string
		var failures routing.AuthenticationFailures
		for attempt := 0; ; attempt++ {
			splitters, started := c.router.Routes().Splitters, time.Now()
			if len(splitters) == 0 {
				return nil, failure.New(failure.Unavailable, "the cluster has no splitter node")
			}
			address := cmp.Or(redirect, splitters[attempt%len(splitters)].Address)
			result, err := c.router.Pool().Stream(ctx, address, 0, method, body, receive)
			if !failures.IsRetryable(err, address, len(splitters)) {
				return result, err
			}
			redirect = ""
			if last := failure.From(err); last.Code == failure.NotLeader {
				redirect = last.Leader
			}
			// A long command that lost its splitter gets a whole window to find another.
			if attempt == 0 || failure.Is(err, failure.OutcomeUnknown) && time.Since(started) > retryWindow {
				deadline = time.Now().Add(retryWindow)
			}
			if time.Now().After(deadline) {
				return nil, cmp.Or(failures.LastErr, explainSilence(err))
			}
			if attempt == 0 {
				continue
			}
			if !wait.Sleep(ctx, retryDelay) {
				return nil, err
			}
		}
	})
}
