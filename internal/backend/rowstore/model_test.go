package rowstore

import (
	"bytes"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

var modelSeedCount = flag.Uint64("seeds", 4, "number of seeds for the model tests")

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// stopWorkers leaves the engine's background work to the test, so that the seed decides its order.
func (e *Engine) stopWorkers() {
	e.stop()
	e.workers.Wait()
}

// engineModel runs all background rewrites of an engine whose shards share both layers, with low thresholds.
type engineModel struct {
	t       *testing.T
	random  *rand.Rand
	options Options
	disk    *crashDisk
	engine  *Engine
	shards  [testShardCount]*shardModel
	readers []*openReader
	// eventCounts has how often each of requiredEvents has happened.
	eventCounts map[string]int
}

// openReader is a snapshot, and a scan of it that is suspended between rows, with the rows that both must return.
type openReader struct {
	model             *shardModel
	layers            *layerSnapshot
	expected, scanned map[string]change.Row
	readNext          func() (change.Row, bool)
	stopScan          func()
}

// requiredEvents is what each seed must reach. A rewrite counts only while a reader is open.
var requiredEvents = map[string]int{
	"base file merge": 24, "tombstone collection": 2, "sweep": 1, "generation deletion": 1, "live compaction": 1,
	"base compaction": 1, "delta": 1, "restore": 1, "restart": 1, "power loss": 1, "power loss in a merge step": 2,
}

func newEngineModel(t *testing.T, seed uint64) *engineModel {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &engineModel{t: t, random: random, options: newTestOptions(t), eventCounts: map[string]int{}}
	m.options.Schema = newModelSchema(t, modelKeyTypes[seed%uint64(len(modelKeyTypes))])
	m.options.MemoryBytes, m.options.rowCacheBytes = 4<<20, random.IntN(2)
	m.options.maxBaseFileCount, m.options.blobRewriteAge = 4, time.Nanosecond
	m.options.maxCollectedCount, m.options.sweepRate = 16, 24
	for shard, keys := range drawShardKeys(random, m.options.Schema, 200) {
		m.shards[shard] = &shardModel{random: random, schema: m.options.Schema, shard: shard, keys: keys}
	}
	m.openEngine(vfs.NewCrashableMem())
	t.Cleanup(m.closeEngine)
	for _, shard := range m.shards {
		shard.joinSource()
	}
	return m
}

// openEngine opens the shards on memory, and replays their Raft logs.
func (m *engineModel) openEngine(memory *vfs.MemFS) {
	m.disk = &crashDisk{MemFS: memory, random: rand.New(rand.NewPCG(m.random.Uint64(), 0))}
	m.options.FS = errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.disk.countOperation))
	engine, err := Open(m.options)
	requireNoError(m.t, err)
	m.engine = engine
	engine.stopWorkers()
	for _, shard := range m.shards {
		opened, err := engine.openTable(followerGroup{id: routing.LogGroup(change.LogID(shard.shard))})
		requireNoError(m.t, err)
		shard.testReplica = &testReplica{table: opened, t: m.t}
		shard.assertRowsBeforeReplay()
		for entries := range slices.Chunk(shard.entries[opened.AppliedIndex():], 1+m.random.IntN(20)) {
			shard.applyEntries(entries...)
		}
	}
}

func (m *engineModel) closeEngine() {
	for _, reader := range m.readers {
		reader.stopScan()
		requireNoError(m.t, reader.layers.Close())
	}
	engine := m.engine
	if m.readers, m.engine = nil, nil; engine != nil {
		requireNoError(m.t, engine.Close())
	}
}

func (m *engineModel) restartEngine(event string, memory *vfs.MemFS) {
	for len(m.readers) > 0 {
		m.finishReader(0)
	}
	m.closeEngine()
	m.openEngine(memory)
	m.eventCounts[event]++
}

// schedulePowerLoss makes the disk record a power loss at the given write operation from now, or at none for 0.
func (m *engineModel) schedulePowerLoss(operationCount int) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	m.disk.remainingCount = operationCount
}

func (m *engineModel) cutPower() {
	m.schedulePowerLoss(1)
	requireNoError(m.t, m.disk.countOperation(errorfs.Op{Kind: errorfs.OpFileWrite}))
	m.restartEngine("power loss", m.disk.getSurvivor())
}

func (m *engineModel) openReader(shard *shardModel) {
	layers, err := shard.openLayerSnapshot()
	requireNoError(m.t, err)
	reader := &openReader{
		model: shard, layers: layers, expected: shard.listExpectedRows(), scanned: map[string]change.Row{},
	}
	reader.readNext, reader.stopScan = iter.Pull(func(yield func(change.Row) bool) {
		err := layers.useCursor(change.KeyRange{}, func(cursor *rowCursor) error {
			return cursor.visitPositions(func(key []byte, iterator rowIterator) (bool, error) {
				err := cursor.loadRow(key, iterator)
				return err == nil && (cursor.row.Deleted || yield(cloneRow(&cursor.row))), err
			})
		})
		if err != nil {
			m.t.Errorf("a suspended scan failed: %v", err)
		}
	})
	m.readers = append(m.readers, reader)
}

// scanRows continues the scan for up to rowCount rows.
func (r *openReader) scanRows(rowCount int) {
	for range rowCount {
		if row, isFound := r.readNext(); isFound {
			r.scanned[string(row.Key)] = row
		}
	}
}

// finishReader checks the reader's scan, its snapshot by key, and sometimes a new replica that is restored from it.
func (m *engineModel) finishReader(index int) {
	reader := m.readers[index]
	reader.scanRows(len(reader.model.keys) + 1)
	assertModelRows(m.t, "a suspended scan", reader.scanned, reader.expected)
	rows := map[string]change.Row{}
	requireNoError(m.t, reader.layers.visitKeys(reader.model.keys, func(row *change.Row) error {
		if !row.Deleted {
			rows[string(row.Key)] = cloneRow(row)
		}
		return nil
	}))
	assertModelRows(m.t, "a lookup in an old snapshot", rows, reader.expected)
	if m.random.IntN(4) == 0 {
		m.assertRestoredReplica(reader)
	}
	m.readers = slices.Delete(m.readers, index, index+1)
	requireNoError(m.t, reader.layers.Close())
}

func (m *engineModel) assertRestoredReplica(reader *openReader) {
	var encoded bytes.Buffer
	_, err := reader.layers.WriteTo(&encoded)
	requireNoError(m.t, err)
	options := m.options
	options.FS = vfs.NewMem()
	replica := openReplica(m.t, options, change.LogID(reader.model.shard))
	defer replica.stop()
	requireNoError(m.t, replica.Restore(&encoded, reader.layers.Index()))
	assertModelRows(m.t, "a replica restored from an old snapshot", replica.listRows(), reader.expected)
}

func (m *engineModel) countRewrite(event string, hasHappened bool) {
	if hasHappened && len(m.readers) > 0 {
		m.eventCounts[event]++
	}
}

// mergeBaseFiles runs a merge, half of the time beside other changes of the base layer,
// and sometimes returns to a power loss during them.
func (m *engineModel) mergeBaseFiles(shard *shardModel) {
	fileCount := m.engine.base.Metrics().Total().TablesCount
	if m.random.IntN(4) == 0 {
		m.schedulePowerLoss(1 + m.random.IntN(30))
	}
	merged := make(chan error, 1)
	go func() { merged <- (&consolidator{engine: m.engine}).mergeSmallFiles(m.t.Context()) }()
	switch m.random.IntN(4) {
	case 0:
		m.collectGarbage(shard)
	case 1:
		shard.copyChunks()
	}
	requireNoError(m.t, <-merged)
	m.countRewrite("base file merge", m.engine.base.Metrics().Total().TablesCount < fileCount)
	m.schedulePowerLoss(0)
	if survivor := m.disk.getSurvivor(); survivor != nil {
		m.restartEngine("power loss in a merge step", survivor)
	}
}

// collectGarbage runs one round, and reports whether that deleted base rows of shard.
func (m *engineModel) collectGarbage(shard *shardModel) bool {
	if m.random.IntN(3) > 0 {
		shard.flush()
	} else {
		// The collector must ignore the keys that are only in the memtable.
		shard.commitApplied()
	}
	if m.random.IntN(4) > 0 {
		m.engine.ingester.lastChunkAt = time.Time{}
	}
	tombstoneCount, generation := shard.view.Load().tombstoneCount, shard.collector.oldestGeneration
	isSweeping := shard.collector.sweepKey != nil
	baseCount := countKeys(m.t, m.engine.base, getAllBaseSpan(shard.id))
	requireNoError(m.t, m.engine.collectGarbage(m.t.Context()))
	hasDeleted := countKeys(m.t, m.engine.base, getAllBaseSpan(shard.id)) < baseCount
	m.countRewrite("tombstone collection", hasDeleted && shard.view.Load().tombstoneCount < tombstoneCount)
	m.countRewrite("sweep", hasDeleted && isSweeping && shard.collector.sweepKey == nil)
	m.countRewrite("generation deletion", hasDeleted && shard.collector.oldestGeneration > generation)
	return hasDeleted
}

func (m *engineModel) compactLayer(event string, layer *pebble.DB) {
	compactionCount := layer.Metrics().Compact.Count
	requireNoError(m.t, layer.Compact(m.t.Context(), []byte{0}, []byte{0xff}, false))
	m.countRewrite(event, layer.Metrics().Compact.Count > compactionCount)
}

func (m *engineModel) runStep() {
	shard := m.shards[m.random.IntN(len(m.shards))]
	switch choice := m.random.IntN(197); {
	case choice < 46:
		shard.streamChanges()
		m.countRewrite("delta", shard.buffers.hasDeltas.Load())
	case choice < 54 && shard.view.Load().state.IsComplete():
		shard.discardRows()
	case choice < 96:
		shard.copyChunks()
	case choice < 126:
		m.mergeBaseFiles(shard)
	case choice < 146:
		if m.collectGarbage(shard) && m.random.IntN(2) == 0 {
			m.cutPower()
		}
	case choice < 154:
		shard.raiseFloor()
	case choice < 158:
		shard.repairRows()
	case choice < 172 && len(m.readers) < 3:
		m.openReader(shard)
	case choice < 178 && len(m.readers) > 0:
		m.finishReader(m.random.IntN(len(m.readers)))
	case choice < 186:
		shard.flush()
	case choice < 189:
		m.compactLayer("live compaction", m.engine.live)
	case choice < 191:
		m.compactLayer("base compaction", m.engine.base)
	case choice < 193:
		m.restartEngine("restart", m.disk.MemFS)
	case choice < 195:
		m.cutPower()
	default:
		encoded := captureSnapshot(m.t, shard.testReplica)
		requireNoError(m.t, shard.Restore(bytes.NewReader(encoded), shard.AppliedIndex()))
		m.countRewrite("restore", true)
	}
	shard.rowHistory[shard.AppliedIndex()] = shard.listExpectedRows()
	for _, reader := range m.readers {
		reader.scanRows(m.random.IntN(4))
	}
}

func (m *engineModel) listMissingEvents() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(requiredEvents)), func(event string) bool {
		return m.eventCounts[event] >= requiredEvents[event]
	})
}

// Each seed runs until every kind of rewrite has happened. See journal/storage-model-tests.md.
func TestRewritesKeepTheRowsOfTheModel(t *testing.T) {
	t.Parallel()
	const minStepCount, maxStepCount = 200, 20_000
	runSeeds(t, func(t *testing.T, seed uint64) {
		m, step := newEngineModel(t, seed), 0
		defer func() { t.Logf("%d steps with the events %v", step, m.eventCounts) }()
		for ; step < minStepCount || len(m.listMissingEvents()) > 0; step++ {
			if step == maxStepCount {
				t.Fatalf("the events %q are missing after %d steps", m.listMissingEvents(), step)
			}
			m.runStep()
			shard := m.shards[m.random.IntN(len(m.shards))]
			shard.assertLookups([][]byte{shard.keys[0], shard.keys[8], shard.drawKey(), shard.drawKey()})
			// A scan drains the write buffers, so most steps leave it out.
			if m.random.IntN(6) == 0 {
				assertModelRows(t, "a scan", shard.listRows(), shard.listExpectedRows())
			}
		}
		m.restartEngine("restart", m.disk.MemFS)
		for _, shard := range m.shards {
			shard.assertLookups(shard.keys)
			assertModelRows(t, "the last scan", shard.listRows(), shard.listExpectedRows())
			if found := shard.listMalformedKeys(); len(found) > 0 {
				t.Fatalf("the key %x counts as malformed", found[0])
			}
		}
	})
}
