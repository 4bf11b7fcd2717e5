package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// MaxIdempotencyKeyBytes limits the length of an idempotency key.
const MaxIdempotencyKeyBytes = 256

// A client that has sent busyWriteCount writes connects to every node. Otherwise all clients would do so at the cutover.
const busyWriteCount = 16

// Result describes a saved write.
type Result struct {
	Version Version
	// Created means that the write inserted the row.
	Created bool
}

// WriteOption is a condition or an idempotency key of a write. The zero value has no effect.
type WriteOption struct {
	version        Version
	hasVersion     bool
	idempotencyKey string
	omittedColumns []int
	identity       []byte
}

func (o WriteOption) hasIdempotencyKey() bool { return o.idempotencyKey != "" }

// IfVersion applies the write only if the row has version, and otherwise fails with ErrPreconditionFailed.
func IfVersion(version Version) WriteOption { return WriteOption{version: version, hasVersion: true} }

// IdempotencyKey makes a repeat of the same write, from any client and for at
// least five minutes, return the first result instead of being applied again.
// The key is scoped to the row. An empty key has no effect.
func IdempotencyKey(key string) WriteOption { return WriteOption{idempotencyKey: key} }

// OmitColumns names, by their indexes in the Schema, the columns that the row of a WriteEncoded did not set.
// A PostgreSQL table gives them its defaults.
func OmitColumns(indexes []int) WriteOption { return WriteOption{omittedColumns: indexes} }

// EncodedIdentity gives a WriteEncoded with an idempotency key the result of Schema.EncodeJSONIdentity,
// by which a repeat is recognized after a migration.
func EncodedIdentity(identity []byte) WriteOption { return WriteOption{identity: identity} }

// Operation is the kind of an encoded write.
type Operation = change.Operation

// The operations of WriteEncoded.
const (
	OperationPut    = change.OperationPut
	OperationInsert = change.OperationInsert
	OperationUpdate = change.OperationUpdate
	OperationDelete = change.OperationDelete
)

// Put inserts or replaces a row. A column that row omits gets its default, or NULL.
func (c *Client) Put(ctx context.Context, row Row, options ...WriteOption) (Result, error) {
	return c.writeRow(ctx, OperationPut, row, options)
}

// Insert is Put that fails with ErrPreconditionFailed if the row exists.
func (c *Client) Insert(ctx context.Context, row Row, options ...WriteOption) (Result, error) {
	return c.writeRow(ctx, OperationInsert, row, options)
}

// Update changes the columns in row, which also holds the key. It fails with ErrNotFound if there is no such row.
func (c *Client) Update(ctx context.Context, row Row, options ...WriteOption) (Result, error) {
	return c.writeRow(ctx, OperationUpdate, row, options)
}

// Delete removes the row with the key columns of key. It fails with ErrNotFound if there is none.
func (c *Client) Delete(ctx context.Context, key Row, options ...WriteOption) (Result, error) {
	return c.writeRow(ctx, OperationDelete, key, options)
}

// WriteEncoded is a write in the Schema's encoding, which the store validates. value is
// a row value for a put or an insert, a patch for an update, and nil for a delete.
func (c *Client) WriteEncoded(ctx context.Context, operation Operation, key, value []byte, options ...WriteOption) (Result, error) {
	buffers := c.getScratch()
	defer c.scratch.Put(buffers)
	return c.sendWrite(ctx, buffers, change.Write{Operation: operation, Key: key, Value: value}, options)
}

func (c *Client) writeRow(ctx context.Context, operation Operation, row Row, options []WriteOption) (Result, error) {
	buffers := c.getScratch()
	defer c.scratch.Put(buffers)
	if err := buffers.encodeKey(row); err != nil {
		return Result{}, err
	}
	buffers.value = buffers.value[:0]
	var omitted []int
	form := schema.FormValue
	switch operation {
	case OperationPut, OperationInsert:
		buffers.value, omitted = buffers.builder.AppendValue(buffers.value), buffers.builder.ListOmitted()
	case OperationUpdate:
		buffers.value, form = buffers.builder.AppendPatch(buffers.value), schema.FormPatch
	}
	if operation != OperationDelete && slices.ContainsFunc(options, WriteOption.hasIdempotencyKey) {
		if identity := c.schema.EncodeValuesIdentity(row, form); identity != nil {
			options = append(slices.Clip(options), EncodedIdentity(identity))
		}
	}
	write := change.Write{Operation: operation, Key: buffers.key, Value: buffers.value, OmittedColumns: omitted}
	return c.sendWrite(ctx, buffers, write, options)
}

// applyOptions sets the condition of write, and its request id if it has an idempotency key.
func applyOptions(write *change.Write, options []WriteOption) error {
	idempotencyKey, identity := "", write.Value
	for _, option := range options {
		if option.hasVersion {
			if option.version.IsZero() {
				return errors.New("the expected version is 0.0, which no row has; use an insert to require that the row is absent")
			}
			condition := option.version.getCondition()
			write.IfVersion, write.IfValidator = condition.Version, condition.Validator
		}
		if option.omittedColumns != nil {
			write.OmittedColumns = option.omittedColumns
		}
		if option.identity != nil {
			identity = option.identity
		}
		if option.hasIdempotencyKey() {
			idempotencyKey = option.idempotencyKey
		}
	}
	if len(idempotencyKey) > MaxIdempotencyKeyBytes {
		return fmt.Errorf("the idempotency key has %d bytes; the limit is %d", len(idempotencyKey), MaxIdempotencyKeyBytes)
	}
	if idempotencyKey != "" {
		identified := *write
		identified.Value = identity
		write.Request = change.NewKeyedRequestID(idempotencyKey, identified)
	}
	return nil
}

func (c *Client) sendWrite(ctx context.Context, buffers *scratch, write change.Write, options []WriteOption) (Result, error) {
	if err := errors.Join(applyOptions(&write, options), c.schema.ValidateSize(len(write.Key)+len(write.Value))); err != nil {
		return Result{}, newInvalidError(err)
	}
	if write.Operation == OperationPut || write.Operation == OperationInsert {
		write.OmittedColumns = c.listSentOmissions(write.OmittedColumns)
	} else if !c.isPostgreSQL() {
		write.OmittedColumns = nil
	}
	write.NeedsValidator = c.router.Routes().HasValidators
	if c.writeCount.Add(1) == busyWriteCount {
		go c.router.ConnectAll(context.Background())
	}
	shard := c.schema.ComputeShard(write.Key, c.ShardCount())
	ctx, cancel := c.limitDuration(ctx)
	defer cancel()
	if err := c.cancelAbandonedWrites(ctx, write.Request, change.Row{Shard: shard, Key: write.Key}); err != nil {
		return Result{}, classifyWriteError(ctx, err, false)
	}
	window := &c.owners[shard].window
	if err := window.acquire(ctx); err != nil {
		return Result{}, classifyWriteError(ctx, failure.New(failure.Unavailable, "the write was not sent, because earlier writes to shard %d are still being retried: %v", shard, err), false)
	}
	sessions := &c.owners[shard].sessions
	attempt, sessionIndex := sessions.acquire()
	defer sessions.release(sessionIndex)
	if write.Request.IsZero() {
		write.Request = attempt
	} else {
		write.Attempt = attempt
	}
	request := wire.Writer{Buffer: buffers.request[:0]}
	write.Encode(&request)
	buffers.request = request.Buffer

	slot := windowSlot{window: window}
	reply, err := c.callOwnerInWindow(ctx, shard, write.Key, change.MethodWrite, request.Buffer, &slot)
	slot.release(err == nil)
	if err != nil {
		err = classifyWriteError(ctx, err, reply.isUnknown)
		if errors.Is(err, ErrOutcomeUnknown) {
			c.owners[shard].abandoned.addWrite(write.Request, attempt, write.Key)
		}
		return Result{}, err
	}
	var result change.WriteResult
	reader := wire.NewReader(reply.body)
	if result.Decode(reader); reader.Finish() != nil {
		return Result{}, classifyWriteError(ctx, reader.Finish(), true)
	}
	return c.convertResult(write.Operation, result)
}

// listSentOmissions returns the OmittedColumns for a store. A row also omits each column that was added after Connect.
func (c *Client) listSentOmissions(omitted []int) []int {
	if !c.isPostgreSQL() {
		return nil
	}
	return append(slices.Clip(omitted), change.LaterColumnsOffset+len(c.schema.Columns()))
}

// convertResult interprets a store's answer, which is the first result of the
// request and so is definite even after an attempt with an unknown outcome.
func (c *Client) convertResult(operation Operation, result change.WriteResult) (Result, error) {
	switch outcome := result.Outcome; {
	case outcome.IsApplied():
		version := c.convertVersion("", change.ETag{Version: result.Version, Validator: result.Validator})
		return Result{Version: version, Created: outcome == change.OutcomeCreated}, nil
	case outcome == change.OutcomeNotFound:
		return Result{}, ErrNotFound
	case outcome == change.OutcomePreconditionFailed && operation == OperationInsert:
		return Result{}, errRowExists
	case outcome == change.OutcomePreconditionFailed:
		return Result{}, errVersionMismatch
	case outcome == change.OutcomeTooLarge:
		return Result{}, fmt.Errorf("%w: the updated row would exceed max_row_bytes %d", ErrTooLarge, c.schema.Definition().MaxRowBytes)
	default:
		return Result{}, fmt.Errorf("%w: the store answered with unknown outcome %d", ErrOutcomeUnknown, outcome)
	}
}
