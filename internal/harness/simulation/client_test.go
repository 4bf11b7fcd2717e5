package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	attemptTimeout = 300 * time.Millisecond
	// maxWriteStall is promise 4's bound.
	maxWriteStall = 2 * time.Second
)

// writeRecord is one write as its client saw it.
type writeRecord struct {
	change.Write
	keyIndex         int
	invoked, replied time.Time
	result           change.WriteResult
	// storeResults is every result that a store gave for the request, including lost replies and duplicates.
	storeResults []change.WriteResult
}

// client is one session. It learns of handoffs only from redirects, so its routes are often stale.
type client struct {
	world    *world
	process  *process
	random   *rand.Rand
	request  change.RequestID
	epochs   map[int]uint32
	versions map[int]change.Version
}

func (w *world) newClient(index int) *client {
	name := fmt.Sprint("client", index)
	return &client{
		world: w, process: &process{name: name}, random: w.newRandom(name), request: change.RequestID{Session: [16]byte{byte(index)}},
		epochs: map[int]uint32{}, versions: map[int]change.Version{},
	}
}

func (c *client) writeAtRandom(ctx context.Context) *writeRecord {
	operation := choose(c.random, change.OperationPut, change.OperationPut, change.OperationInsert, change.OperationUpdate, change.OperationDelete, change.OperationDelete)
	return c.write(ctx, c.random.IntN(len(c.world.keys)), operation, c.random.IntN(6) == 0)
}

// write retries with the same request id until it has a result. It returns nil if ctx ends first.
func (c *client) write(ctx context.Context, keyIndex int, operation change.Operation, isConditional bool) *writeRecord {
	w := c.world
	c.request.Sequence++
	record := &writeRecord{keyIndex: keyIndex, invoked: time.Now(), Write: change.Write{
		Request: c.request, Operation: operation, Key: w.keys[keyIndex], Value: fmt.Appendf(nil, "%d-%04d.", c.request.Session[0], c.request.Sequence),
	}}
	if isConditional {
		record.IfVersion = c.versions[keyIndex]
	}
	shard := w.cluster.ComputeShard(record.Key)
	for owner := change.OwnerLog(shard, max(c.epochs[shard], change.InitialEpoch)); ; {
		result, err := c.attempt(ctx, record, w.getNode(owner))
		if err == nil {
			c.epochs[shard], c.versions[keyIndex], record.result, record.replied = result.Version.Epoch, result.Version, result, time.Now()
			break
		}
		if ctx.Err() != nil {
			w.reportViolation("promise 1: write %s of key %s never got a result: %v", record.Value, record.Key, err)
			return nil
		}
		if failure.Is(err, failure.WrongOwner) {
			w.count("redirected write")
		}
		// Whatever the error, the other side is the only alternative.
		owner = change.LogID(shard) + change.TotalLog - owner
	}
	if stall := record.replied.Sub(record.invoked); stall > maxWriteStall && !w.hasDelayedClients.Load() {
		w.reportViolation("promise 4: write %s of key %s stalled for %s while every store was reachable", record.Value, record.Key, stall)
	}
	w.count("write")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writes = append(w.writes, record)
	return record
}

func (c *client) attempt(ctx context.Context, record *writeRecord, n *node) (change.WriteResult, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	w := c.world
	return sendWrite(ctx, w.newLink(c.process, n), "Write "+string(record.Key), wire.Marshal(&record.Write), func(ctx context.Context) (change.WriteResult, error) {
		var sequence int64
		result, err := n.store.WriteWithHook(ctx, &record.Write, func() { sequence = w.evaluationCount.Add(1) })
		if err == nil {
			w.mutex.Lock()
			w.recordExecution(record, n, result, sequence)
			record.storeResults = append(record.storeResults, result)
			w.mutex.Unlock()
		}
		return result, err
	})
}
