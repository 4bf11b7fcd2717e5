package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// closeTimeout bounds the last call to each client machine. One that misses it exits when its lease expires.
const closeTimeout = 2 * time.Second

// machineClient is the coordinator's connection to another client machine.
type machineClient struct {
	pool      *rpc.Pool
	address   string
	partition workload.Partition
	hasJoined bool
	progress  atomic.Pointer[workload.Progress]
	offset    clockOffset
}

func newMachineClient(cluster *config.Config, address string, partition workload.Partition) (*machineClient, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, err
	}
	token, err := cluster.ReadAdminToken()
	if err != nil {
		return nil, err
	}
	settings, err := deriveMachineTLS(token)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(rpc.PoolOptions{Caller: generatorRole, Token: token, TLS: settings})
	return &machineClient{pool: pool, address: address, partition: partition}, nil
}

func (m *machineClient) joinRun(ctx context.Context, spec *workload.Spec) error {
	request := joinRequest{ProtocolVersion: machineProtocolVersion, RunID: rand.Text(), Spec: spec, Partition: m.partition}
	_, err := methodJoin.call(ctx, m, request)
	m.hasJoined = err == nil
	return err
}

// close ends the machine's process if it has joined, also after ctx has ended.
func (m *machineClient) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	defer m.pool.Close()
	if body, err := encodeMessage(struct{}{}); err == nil && m.hasJoined {
		// The machine may exit before its reply is sent, so the call is not repeated.
		_, _ = m.pool.Call(ctx, m.address, 0, string(methodClose), body)
	}
}

func (m *machineClient) mergeAnomalies(ctx context.Context, local *history.Anomalies) error {
	result, err := methodAnomalies.call(ctx, m, struct{}{})
	local.Merge(result.Counts, result.Examples)
	return err
}

// retryCall repeats call while it is lost in transit, until attempts have failed in quick succession for machineTimeout.
func (m *machineClient) retryCall(ctx context.Context, method string, call func() error) error {
	var firstFailure time.Time
	for {
		started := time.Now()
		err := call()
		if err == nil {
			return nil
		}
		if firstFailure.IsZero() || time.Since(started) > machineTimeout {
			firstFailure = time.Now()
		}
		isLost := failure.Is(err, failure.Unavailable) || failure.Is(err, failure.OutcomeUnknown)
		if !isLost || time.Since(firstFailure) > machineTimeout || wait.SleepOrFail(ctx, commandRetryDelay) != nil {
			return fmt.Errorf("%s on client machine %s: %w", method, m.address, err)
		}
	}
}

func (method machineMethod[In, Out]) call(ctx context.Context, m *machineClient, input In) (output Out, err error) {
	body, err := encodeMessage(input)
	if err != nil {
		return output, err
	}
	err = m.retryCall(ctx, string(method), func() error {
		result, err := m.pool.Call(ctx, m.address, 0, string(method), body)
		if err == nil {
			output, err = decodeMessage[Out](result)
		}
		return err
	})
	return output, err
}

// refreshProgress also renews the machine's lease.
func (m *machineClient) refreshProgress(ctx context.Context) error {
	progress, err := methodProgress.call(ctx, m, struct{}{})
	if err == nil {
		m.progress.Store(&progress)
	}
	return err
}

// measureClock adds a measurement of the machine's clock against that of local to m.offset.
func (m *machineClient) measureClock(ctx context.Context, local *workload.Generator) error {
	return m.offset.measure(local.GetElapsed, func() (time.Duration, error) { return methodClock.call(ctx, m, struct{}{}) })
}

// mergeHistory adds the records of the stopped machine to local.
func (m *machineClient) mergeHistory(ctx context.Context, local *workload.Generator, summary workload.Summary) error {
	local.MergeSummary(summary, m.offset.getEstimate())
	for count := 0; count < summary.OperationCount; {
		page, err := methodOperations.call(ctx, m, count)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return fmt.Errorf("client machine %s sent %d operations: expected %d", m.address, count, summary.OperationCount)
		}
		local.MergeOperations(page, m.partition, m.offset.getEstimate())
		count += len(page)
	}
	return nil
}

// identifyRows implements workload.RowIdentifier. The replica no longer changes, so a repeated export skips the rows already visited.
func (m *machineClient) identifyRows(
	ctx context.Context, export workload.Export, visit func([]history.StoredRow) error,
) error {
	body, err := encodeMessage(export)
	if err != nil {
		return err
	}
	var rows []history.StoredRow
	visitedCount := 0
	return m.retryCall(ctx, methodExport, func() error {
		remainingSkipCount := visitedCount
		_, err := m.pool.Stream(ctx, m.address, 0, methodExport, body, func(page []byte) (err error) {
			if rows, err = decodeRowPage(rows[:0], page); err != nil {
				return err
			}
			skipCount := min(remainingSkipCount, len(rows))
			remainingSkipCount -= skipCount
			visitedCount += len(rows) - skipCount
			return visit(rows[skipCount:])
		})
		return err
	})
}
