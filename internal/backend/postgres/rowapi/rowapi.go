package rowapi

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	holdRetryInterval = 10 * time.Millisecond
	// A store that awaits a release holds a request only briefly, because an abort may be slow to reach it.
	nonOwnerHoldTimeout = 200 * time.Millisecond
)

// checkOwner wraps check's Unavailable in a meta.HeldError.
func checkOwner(state *change.State, shard *change.ShardState, check func(*change.ShardState) error) error {
	err := check(shard)
	switch {
	case !failure.Is(err, failure.Unavailable):
		return err
	case state.Owns(shard):
		return meta.HeldError{Cause: err, Timeout: meta.HoldTimeout}
	default:
		return meta.HeldError{Cause: err, Timeout: nonOwnerHoldTimeout}
	}
}

func isHeld(err error, start time.Time) bool {
	held, isHeldError := errors.AsType[meta.HeldError](err)
	return isHeldError && time.Since(start) < held.Timeout
}

// RowService serves the row API from one store. The single writes of a shard share one lane.
type RowService struct {
	Store     *meta.Store
	lanes     []*lane
	fence     *fence.WriteFence
	latencies latencyWindow
	// hasUserCode is what the last transaction has found. While it is set, single writes go to isolated.
	hasUserCode atomic.Bool
	isolated    *isolatedQueue
	// batchWaiter has an element while a batch waits for a lock. The others wait for it, and leave their connections free.
	batchWaiter chan struct{}
}

// NewRowService returns the row API of store. writes is nil in a combined copy, which only answers reads.
func NewRowService(store *meta.Store, writes *fence.WriteFence) *RowService {
	r := &RowService{Store: store, fence: writes, batchWaiter: make(chan struct{}, 1),
		isolated: newIsolatedQueue(int(store.Pools.Application.Config().MaxConns))}
	for index := range min(totalLaneCount, len(store.Shards)) {
		r.lanes = append(r.lanes, &lane{store: store, service: r, index: index})
	}
	return r
}

// validateKey returns the shard of a key that the store can hold.
func (r *RowService) validateKey(key []byte) (shard int, err error) {
	s := r.Store
	if err := s.Options.Schema.ValidateKey(key); err != nil {
		return 0, newInvalidError(err)
	}
	return r.findShard(key)
}

// findShard returns the shard of a valid key, if the store holds it.
func (r *RowService) findShard(key []byte) (shard int, err error) {
	s := r.Store
	if shard = s.ComputeShard(key); s.Options.Log >= 0 && shard != int(s.Options.Log) {
		return 0, failure.New(failure.Invalid, "store %s does not hold shard %d", s.Name, shard)
	}
	return shard, nil
}

func newInvalidError(err error) error {
	if errors.Is(err, schema.ErrTooLarge) {
		return failure.New(failure.TooLarge, "%v", err)
	} else if errors.Is(err, schema.ErrUnknownColumn) {
		return failure.NewRowUnavailable("%v", err)
	}
	return failure.New(failure.Invalid, "%v", err)
}

func (r *RowService) newRequest(write change.Write) (request, error) {
	shard, err := r.validateKey(write.Key)
	if err != nil {
		return request{}, err
	}
	if err := rowapi.ValidateWrite(r.Store.Options.Schema, &write); err != nil {
		return request{}, err
	}
	return request{Write: write, shard: shard}, nil
}

// WriteAsync applies an application's write without blocking, and calls done with its result.
func (r *RowService) WriteAsync(write *change.Write, done func(change.WriteResult, error)) {
	validated, err := r.newRequest(*write)
	if err != nil {
		done(change.WriteResult{}, err)
		return
	}
	validated.omissionHash = hashOmissions(r.Store.Options.Schema, write)
	start, lane := time.Now(), r.lanes[validated.shard%len(r.lanes)]
	queued := &queuedRequest{request: validated, queuedAt: start}
	queued.done = func(finished *request) {
		if r.needsRejectionReceipt(finished) {
			finished.rejection, finished.needsWaiter, queued.queuedAt = finished.err, false, time.Now()
			lane.submit(queued)
		} else if isHeld(finished.err, start) {
			queued.queuedAt = time.Now()
			time.AfterFunc(holdRetryInterval, func() { lane.submit(queued) })
		} else {
			done(finished.getAnswer())
		}
	}
	lane.submit(queued)
}

// Write is WriteAsync for a caller that waits.
func (r *RowService) Write(ctx context.Context, write *change.Write) (change.WriteResult, error) {
	finished := make(chan request, 1)
	r.WriteAsync(write, func(result change.WriteResult, err error) { finished <- request{result: result, err: err} })
	select {
	case request := <-finished:
		return request.result, request.err
	case <-ctx.Done():
		return change.WriteResult{}, failure.New(failure.OutcomeUnknown, "%v", ctx.Err())
	}
}

// WriteBatch applies an application's batch of puts in one transaction.
func (r *RowService) WriteBatch(ctx context.Context, batch *change.WriteBatch) error {
	if len(batch.Rows) == 0 {
		return nil
	}
	group := &writeGroup{store: r.Store, isBatch: true, lockKey: getSessionLock(batch.Request, batch.Rows[0].Key)}
	for _, row := range batch.Rows {
		// An import must restore every value of an export.
		table := r.Store.Options.Schema
		if err := table.ValidateWithExtendedTimes(row.Key, row.Value); err != nil {
			return rowapi.ConvertSchemaError(table, row.Key, err)
		}
		shard, err := r.findShard(row.Key)
		if err != nil {
			return err
		}
		group.requests = append(group.requests, &request{shard: shard, Write: change.Write{
			Request: batch.Request, Operation: change.OperationPut, Key: row.Key, Value: row.Value, OmittedColumns: row.OmittedColumns,
		}})
	}
	for start := time.Now(); ; {
		err := r.commitBatch(ctx, group, false)
		if errors.Is(err, errRowLocked) {
			select {
			case r.batchWaiter <- struct{}{}:
				err = r.commitBatch(ctx, group, true)
				<-r.batchWaiter
			case <-time.After(errRowLocked.Timeout):
			case <-ctx.Done():
			}
		}
		if !isHeld(err, start) || !wait.Sleep(ctx, holdRetryInterval) {
			return err
		}
	}
}

// commitBatch returns the first error among the batch's requests.
func (r *RowService) commitBatch(ctx context.Context, group *writeGroup, waitsForRows bool) error {
	group.waitsForRows = waitsForRows
	r.commitGroup(ctx, group)
	for _, request := range group.requests {
		if request.err != nil {
			return request.err
		}
	}
	return nil
}

// Read answers an application's read.
func (r *RowService) Read(ctx context.Context, read *change.Read) (result change.ReadResult, err error) {
	s := r.Store
	shard, err := r.validateKey(read.Key)
	if err != nil {
		return result, err
	}
	for start := time.Now(); ; {
		var found readResult
		err = s.Binder.ConnectRowAPI(ctx, func(connection *pgx.Conn, bound *meta.Binding) (err error) {
			found, err = r.readRow(ctx, connection, bound, shard, read, false)
			return err
		})
		if err == nil {
			if err = s.Barriers.WaitForStandby(ctx, found.requirement); err == nil {
				return found.ReadResult, nil
			}
		}
		if conn.IsDefinitionChange(err) {
			return result, failure.New(failure.Unavailable, "%v", err)
		}
		if !isHeld(err, start) || !wait.Sleep(ctx, holdRetryInterval) {
			return result, err
		}
	}
}

type readResult struct {
	change.ReadResult
	requirement conn.StandbyRequirement
}

func (r *RowService) readRow(
	ctx context.Context, connection *pgx.Conn, bound *meta.Binding, number int, read *change.Read, isLocked bool,
) (result readResult, err error) {
	s := r.Store
	arguments, err := bound.BuildLookupArguments(read.Key)
	if err != nil {
		return result, newInvalidError(err)
	}
	var encodedState, record []byte
	var isBehind, isUnconfirmed bool
	var lastWrite meta.LastWrite
	batch := &pgx.Batch{}
	if isLocked {
		batch.Queue("SELECT pg_advisory_xact_lock_shared($1, $2)", s.GetLockClass(), meta.CommitLock)
	}
	batch.Queue(bound.ReadRow, append([]any{number, read.Key}, arguments...)...).QueryRow(func(row pgx.Row) error {
		fields := []any{&encodedState, &isBehind, &isUnconfirmed, &result.requirement, &record}
		fields = append(fields, lastWrite.ListFields()...)
		return row.Scan(append(fields, &lastWrite.BatchVersion.Epoch, &lastWrite.BatchVersion.Position)...)
	})
	s.Binder.QueueBindingCheck(batch, bound)
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return result, err
	}
	state, err := s.States.DecodeShardState(number, encodedState)
	if err != nil {
		return result, err
	}
	shard := &state.Shards[0]
	if isUnconfirmed && meta.RequiresConfirmation(state.Self, shard.Ownership) {
		return result, s.Confirmation.NewUnconfirmedError(number)
	}
	if read.OwnerOnly {
		// A release can be logged, and open the new owner, before it is visible here. It holds the commit lock until then.
		if state.Owns(shard) && shard.Fence != 0 && !isLocked {
			return r.readRow(ctx, connection, bound, number, read, true)
		}
		if err := checkOwner(state, shard, state.CheckRead); err != nil {
			return result, err
		}
	} else if err := s.Confirmation.CheckCaughtUp(number, isUnconfirmed, isBehind); err != nil {
		return result, err
	}
	switch {
	case record == nil && !lastWrite.HasEntry:
		return result, cmp.Or(r.checkShardKeyText(ctx, connection, bound, read.Key), shard.CheckAbsence(read.Key))
	case record == nil:
		return result, nil
	case lastWrite.HasUnmappedValue:
		if err := r.checkUnmappedValue(ctx, connection, bound); err != nil {
			return result, err
		}
	}
	_, _, result.Value, err = bound.NewCodec().AppendRecord(make([]byte, 0, len(record)), record)
	result.AbsentColumns = bound.SelectDropped(read.ExpectedColumns)
	tag := lastWrite.ComputeETag(read.Key, result.Value, shard.Epoch, state.Owns(shard))
	result.Version = tag.Version
	if read.NeedsValidator {
		result.Validator = tag.Validator
	}
	return result, err
}

//go:embed rowapi.sql
var RowAPIScript string
