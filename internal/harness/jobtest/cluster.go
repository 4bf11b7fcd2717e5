// Package jobtest is the fixture of the copy and verify tests: in-memory stores with running readers,
// simulated latency and injected faults. It runs inside a testing/synctest bubble.
package jobtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/stream"
)

// The dimensions of a Cluster.
const (
	ShardCount     = 4
	PartitionCount = 2
	ReplicaCount   = 3
	// ValueBytes is the size of each value, of which the search index keeps projectedBytes.
	ValueBytes     = 100
	projectedBytes = 10
)

// Cluster is a split whose Topology reaches each store through a Link.
type Cluster struct {
	Stores   *memorystore.Cluster
	Topology *change.Topology
	// Links has the Link of each target, by name.
	Links map[string]*Link
	// Context ends with the test.
	Context context.Context

	t          *testing.T
	goroutines sync.WaitGroup
	readerTerm uint64
}

// NewCluster returns a cluster whose total table has the keys FormatKey(0) to FormatKey(rowCount-1).
func NewCluster(t *testing.T, rowCount int) *Cluster {
	stores := memorystore.NewCluster(ShardCount, PartitionCount, memorystore.Options{ReplicaCount: ReplicaCount, AppendProjection: appendProjection})
	c := &Cluster{Stores: stores, Links: map[string]*Link{}, Context: t.Context(), t: t}
	t.Cleanup(c.goroutines.Wait)
	var shards []change.Store
	var partitions []change.Sink
	for i, store := range stores.ListStores() {
		target, link := stores.Topology.Targets[i], &Link{Store: store}
		c.Links[target.Name] = link
		if target.IsProjected {
			partitions = append(partitions, link)
		} else if target.Log != change.TotalLog {
			shards = append(shards, link)
		}
	}
	c.Topology = change.NewTopology(c.Links["total"], shards, partitions)
	for i := range rowCount {
		c.Put(i, i)
	}
	return c
}

// Transcode returns value as another node would receive it.
func Transcode[T any](value T) (decoded T) {
	encoded, err := json.Marshal(value)
	if err = errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
		panic(err)
	}
	return decoded
}

func appendProjection(dst, value []byte) []byte { return append(dst, value[:projectedBytes]...) }

// FormatKey returns the key of a row number. Keys are in the order of their numbers.
func FormatKey(number int) []byte { return fmt.Appendf(nil, "%08d", number) }

// FormatValue returns a value whose projection also depends on number.
func FormatValue(number int) []byte { return fmt.Appendf(nil, "%-*d", ValueBytes, number) }

func (c *Cluster) write(ctx context.Context, write *change.Write) change.Version {
	result, err := c.Stores.Write(ctx, write)
	if err != nil && ctx.Err() == nil {
		c.t.Errorf("write key %s: %v", write.Key, err)
	}
	return result.Version
}

// Put writes a row at its owner.
func (c *Cluster) Put(keyNumber, valueNumber int) change.Version {
	return c.write(c.Context, &change.Write{Operation: change.OperationPut, Key: FormatKey(keyNumber), Value: FormatValue(valueNumber)})
}

// Delete deletes a row at its owner.
func (c *Cluster) Delete(keyNumber int) {
	c.write(c.Context, &change.Write{Operation: change.OperationDelete, Key: FormatKey(keyNumber)})
}

// Start runs job in the background, and returns a function that ends it and waits for it.
func (c *Cluster) Start(job func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context)
	done := make(chan struct{})
	c.goroutines.Go(func() {
		defer close(done)
		job(ctx)
	})
	return func() {
		cancel()
		<-done
	}
}

// StartReaders starts the reader of every log.
func (c *Cluster) StartReaders() (stop func()) {
	c.readerTerm++
	options := stream.Options{Topology: c.Topology, Term: c.readerTerm, Logger: slog.New(slog.DiscardHandler)}
	return c.Start(func(ctx context.Context) {
		var readers sync.WaitGroup
		for log := change.TotalLog; log < ShardCount; log++ {
			options.Log = log
			reader := stream.NewReader(options)
			readers.Go(func() { _ = reader.Run(ctx) })
		}
		readers.Wait()
	})
}

// StartWrites puts and deletes keys below keyCount, once per millisecond. Half of the writes go to four hot keys,
// and there are only two values, so that rows return to earlier states.
func (c *Cluster) StartWrites(seed uint64, keyCount int) (stop func()) {
	return c.Start(func(ctx context.Context) {
		random := rand.New(rand.NewPCG(seed, 0))
		for ctx.Err() == nil {
			keyNumber := random.IntN(keyCount)
			if random.IntN(2) == 0 {
				keyNumber = random.IntN(4) * keyCount / 4
			}
			write := &change.Write{Operation: change.OperationPut, Key: FormatKey(keyNumber), Value: FormatValue(random.IntN(2))}
			if random.IntN(3) == 0 {
				write.Operation, write.Value = change.OperationDelete, nil
			}
			c.write(ctx, write)
			time.Sleep(time.Millisecond)
		}
	})
}

// HandOff moves the write side of shard to the other side.
func (c *Cluster) HandOff(shard int) {
	state, err := c.Stores.Total.GetState(c.Context)
	c.Require(err)
	ownership := state.FindShard(shard).Ownership
	oldOwner, newOwner := c.Stores.GetStore(change.OwnerLog(shard, ownership.Epoch)), c.Stores.GetStore(change.OwnerLog(shard, ownership.Epoch+1))
	fenced, err := oldOwner.Handoff(c.Context, []change.Handoff{{Kind: change.RecordFence, Ownership: ownership}})
	c.Require(err)
	state, err = newOwner.WaitState(c.Context, []change.ShardVersion{{Shard: shard, Version: change.Version{Epoch: ownership.Epoch, Position: fenced[0].Fence}}})
	c.Require(err)
	if !state.ConfirmsFence(fenced[0]) {
		c.t.Fatalf("the new owner of shard %d does not confirm the fence %v", shard, fenced[0])
	}
	released, err := oldOwner.Handoff(c.Context, []change.Handoff{{Kind: change.RecordRelease, Ownership: fenced[0]}})
	c.Require(err)
	c.Require(newOwner.DeliverRelease(c.Context, released))
}

// Require fails the test if err is not nil.
func (c *Cluster) Require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// WaitUntil fails the test unless condition holds within ten simulated minutes.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// IsComplete reports whether each named target is complete. Without names it checks all.
func (c *Cluster) IsComplete(names ...string) bool {
	for name, link := range c.Links {
		state, err := link.Store.GetState(c.Context)
		c.Require(err)
		if (len(names) == 0 || slices.Contains(names, name)) && !state.IsComplete() {
			return false
		}
	}
	return true
}

// AssertConverged waits for the streams, and compares every replica's rows with the total table's first replica.
func (c *Cluster) AssertConverged() {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	for _, target := range c.Topology.Targets {
		var expected []change.Row
		for _, row := range c.Stores.Total.ListRows(0) {
			if target.IsProjected {
				row.Value = appendProjection(nil, row.Value)
			}
			if target.Holds(row.Shard) {
				expected = append(expected, row)
			}
		}
		for index := range ReplicaCount {
			if actual := c.Links[target.Name].ListRows(index); !reflect.DeepEqual(actual, expected) {
				c.t.Fatalf("replica %d of %s has %d rows that differ from the expected %d", index, target.Name, len(actual), len(expected))
			}
		}
	}
}
