package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

var errAbandoned = errors.New("the operator abandoned the command")

// operator sends the commands that both the steps and the faults need, so it is safe for concurrent use.
type operator struct {
	admin     *admin.Client
	anomalies *history.Anomalies
	// hasSentStart is set once a split may be running.
	hasSentStart  atomic.Bool
	cancelCommand atomic.Pointer[context.CancelCauseFunc]
}

// runDurableCommand sends a start, abort or rebuild. After abandonCommand it returns nil without the reply.
func (o *operator) runDurableCommand(ctx context.Context, command func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	o.cancelCommand.Store(&cancel)
	if err := command(ctx); !errors.Is(context.Cause(ctx), errAbandoned) {
		return err
	}
	return nil
}

// abandonCommand keeps the client from repeating an accepted command elsewhere. The cluster must complete it alone.
func (o *operator) abandonCommand() {
	if cancel := o.cancelCommand.Load(); cancel != nil {
		(*cancel)(errAbandoned)
	}
}

// verifyCopies runs one verify. The workload damages no copy, so even a repaired difference is an anomaly.
func (o *operator) verifyCopies(
	ctx context.Context, request admin.VerifyRequest, onProgress func(admin.VerifyProgress),
) (hasPassed bool, err error) {
	result, err := o.admin.Verify(ctx, request, onProgress)
	if err == nil && (result.DifferenceCount > 0 || !result.HasPassed) {
		o.anomalies.Add(history.VerifyMismatch, "verify found %d differences, among them %+v",
			result.DifferenceCount, result.Differences[:min(len(result.Differences), 5)])
	}
	return result.HasPassed, err
}

// ConfirmReplica implements nemesis.Operator. A replica exports only after it has confirmed that it is current.
func (o *operator) ConfirmReplica(ctx context.Context, side history.Copy, node string) error {
	reader, err := client.NewWithRouter(o.admin.Router(), client.MaxTimeout)
	if err != nil {
		return err
	}
	options := client.ExportOptions{From: client.Total, Replica: node, Range: client.KeyRange{End: []byte{0}}}
	if side == history.Shards {
		options.From = client.Shards
	}
	for shard := range reader.ShardCount() {
		options.Shards = []int{shard}
		_, err := reader.Export(ctx, options, func([]client.EncodedRow) error { return nil })
		// A copy that is not ready is not the shard's write side.
		if err != nil && !errors.Is(err, client.ErrNotReady) {
			return err
		}
	}
	return nil
}

// FinishRecovery implements nemesis.Operator. It repeats the start, which a recovered controller may have lost.
func (o *operator) FinishRecovery(ctx context.Context) error {
	var lastErr error
	for o.hasSentStart.Load() {
		err := o.admin.Start(ctx)
		if err == nil {
			_, err = o.verifyCopies(ctx, admin.VerifyRequest{}, nil)
		}
		if err == nil {
			break
		}
		if !wait.Sleep(ctx, commandRetryDelay) {
			return fmt.Errorf("verify after the recovery: %w", errors.Join(lastErr, err))
		}
		lastErr = err
	}
	return nil
}
