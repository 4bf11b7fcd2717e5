package search

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func (c *testCluster) joinTotalLog() {
	for _, sink := range c.sinks {
		_, err := sink.Join(c.ctx, &change.Join{Log: change.TotalLog})
		requireNoError(c.t, err)
	}
}

func (c *testCluster) applyBatch(batch *change.Batch) {
	for _, sink := range c.sinks {
		_, err := sink.Apply(c.ctx, batch)
		requireNoError(c.t, err)
	}
}

// completeCopy marks every key of a partition as copied, at a snapshot before the first row.
func (c *testCluster) completeCopy(partition int) {
	routes, writer := c.router.Routes(), c.sinks[partition].NewChunkWriter()
	defer writer.Close()
	requireNoError(c.t, writer.Commit(c.ctx, &change.Chunk{Snapshots: listSnapshots(change.ListShards(routes.ShardCount, partition, len(c.sinks)), 0)}))
}

func getPartition(node *replicationtest.Node) *partition {
	return node.Group(routing.SearchGroup(0)).StateMachine().(*partition)
}

func TestSearchMergesPartitions(t *testing.T) {
	t.Parallel()
	g := generator{Rand: rand.New(rand.NewPCG(1, 2)), table: newAllTypesSchema(schema.Int64), shardCount: 5, keyCount: 600}
	c := startCluster(t, Options{Schema: g.table, ShardCount: g.shardCount, PartitionCount: 3})
	c.joinTotalLog()
	var rows []change.Row
	for number := range g.keyCount {
		rows = append(rows, g.drawRow(number))
	}
	c.applyBatch(newBatch(new(uint64), rows))
	for i := range rows {
		rows[i].Value = g.table.AppendProjection(nil, rows[i].Value)
	}
	search := func(q *query.Query) (*query.Result, error) { return query.Search(c.ctx, c.router, g.table, q) }
	isComplete := func(body string) bool {
		q, err := query.Parse(g.table, []byte(body))
		requireNoError(t, err)
		result, err := search(q)
		requireNoError(t, err)
		return result.IsComplete
	}
	if isComplete(`{"filter":{"tenant":0}}`) {
		t.Fatal("a search is complete before the copy")
	}
	if c.completeCopy(rows[0].Shard % len(c.sinks)); !isComplete(`{"filter":{"tenant":0}}`) || isComplete(`{}`) {
		t.Fatal("with one partition copied, a search must be complete for its tenant only")
	}
	for partition := range c.sinks {
		c.completeCopy(partition)
	}
	c.Nodes[0].Stop()
	if !isComplete(`{}`) {
		t.Fatal("a search is incomplete after the copy")
	}
	for range 150 {
		assertSearch(t, g.table, g.drawRequest(), rows, search)
	}
}

func TestIsolatedReplicaDoesNotAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.completeCopy(0)
	leader, _ := c.WaitForLeader(routing.SearchGroup(0))
	c.Isolate(leader)
	for method, request := range map[string]wire.Message{
		query.MethodQuery: &query.Query{SortColumn: query.KeyOrder}, change.MethodRead: &change.Read{Key: newShipment(1, 0).Key}, methodState: &versionList{},
	} {
		ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
		_, err := c.Pool.Call(ctx, leader.Address, routing.SearchGroup(0), method, wire.Marshal(request))
		if cancel(); !failure.IsTransient(err) {
			t.Errorf("%s on an isolated leader returned error %v; expected a transient one", method, err)
		}
	}
}

func TestMalformedRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	sink, row := c.sinks[0].(*remote), newShipment(1, 0)
	builder := segment.NewLayout(shipments).NewBuilder()
	requireNoError(t, builder.Add(&row))
	damaged := builder.Finish(nil, segment.FormatV2)
	damaged[len(damaged)/2]++
	command := appendCommand(nil, commandChunk, &change.Chunk{Snapshots: listSnapshots([]int{row.Shard}, 0)})
	for _, test := range []struct {
		method string
		body   []byte
		text   string
	}{
		{methodCommit, []byte{99}, "unknown search command kind 99"},
		{methodCommit, appendCommand(nil, commandBatch, newBatch(new(uint64), []change.Row{{Key: []byte("short")}})), "key encoding is malformed"},
		{methodCommit, appendCommand(nil, commandPatch, &change.Patch{Rows: []change.Row{{Key: row.Key, Value: []byte{9}}}}), "value encoding is malformed"},
		{methodCommitChunk, []byte{1}, "truncated"},
		{methodCommitChunk, binary.LittleEndian.AppendUint32(append(damaged, command...), uint32(len(command))), "checksum"},
		{query.MethodQuery, wire.Marshal(&query.Query{SortColumn: 99}), "no column with index 99"},
		{change.MethodRead, wire.Marshal(&change.Read{Key: []byte("short")}), "key"},
	} {
		assertError(t, sink.callMethod(c.ctx, test.method, test.body, nil), failure.Invalid, test.text)
	}
	state, err := sink.GetState(c.ctx)
	if err != nil || state.Cursors[0].Position != 0 || state.FindShard(row.Shard).HasRows {
		t.Fatalf("the state is %+v with error %v; expected no change", state, err)
	}
}

func TestExportResumesAtItsByteLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	rows := listShipments(0, 300)
	c.applyBatch(newBatch(new(uint64), rows))
	var exported []change.Row
	scan := change.Scan{Shards: []int{rows[0].Shard}, MaxBytes: 1000}
	exportRange := func() (result change.ScanResult, err error) {
		answer, err := c.Pool.Stream(c.ctx, c.Nodes[1].Address, routing.SearchGroup(0), change.MethodExport, wire.Marshal(&scan), func(item []byte) error {
			var page change.RowPage
			err := wire.Unmarshal(slices.Clone(item), &page)
			exported = append(exported, page.Rows...)
			return err
		})
		if err == nil {
			err = wire.Unmarshal(answer, &result)
		}
		return result, err
	}
	_, err := exportRange()
	assertError(t, err, failure.NotReady, "not copied")
	c.completeCopy(0)
	for isFirst := true; isFirst || len(scan.Range.Start) > 0; isFirst = false {
		result, err := exportRange()
		if requireNoError(t, err); isFirst && len(result.Range.End) == 0 {
			t.Fatal("the export ignored MaxBytes")
		}
		scan.Range.Start = result.Range.End
	}
	assertEqualRows(t, exported, slices.DeleteFunc(rows, func(row change.Row) bool { return row.Shard != scan.Shards[0] }))
}

func TestLeaderCollectsTombstonesOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1, TombstoneAge: 100 * time.Millisecond})
	c.joinTotalLog()
	tombstone := newTombstone(1)
	c.applyBatch(newBatch(new(uint64), []change.Row{tombstone}))
	for _, node := range c.Nodes {
		c.WaitUntil("the floor passes the tombstone, which is gone", func() bool {
			p := getPartition(node)
			return p.copyState().FindShard(tombstone.Shard).Floor.Position == 1 && p.measureSize().tombstoneCount == 0
		})
	}
}

func TestVerifyFindsAndRepairsPlantedRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.completeCopy(0)
	stores := newSourceStores()
	topology := change.NewTopology(stores.Total, stores.Topology.Shards, c.sinks)
	topology.Targets = slices.DeleteFunc(topology.Targets, func(target change.Target) bool { return target.Log >= 0 })
	rows := append(listShipments(0, 200), newShipment(1, 1), newTombstone(2))
	for _, row := range rows {
		write := change.Write{Operation: change.OperationPut, Key: row.Key, Value: row.Value}
		if row.Deleted {
			write.Operation = change.OperationDelete
		}
		_, err := stores.Write(c.ctx, &write)
		requireNoError(t, err)
	}
	c.applyBatch(newBatch(new(uint64), rows))
	runVerify := func(isRepair bool) verify.Report {
		report, err := verify.Run(c.ctx, verify.Options{Topology: topology, Repair: isRepair, RangeBytes: 4000})
		requireNoError(t, err)
		return report
	}
	if report := runVerify(false); report.DifferenceCount != 0 {
		t.Fatalf("verify of equal copies returned %+v", report)
	}

	damaged, extra, altered := getPartition(c.Nodes[1]), newShipment(500, 0), newShipment(4, 1)
	extra.Version, altered.Version = rows[0].Version, rows[4].Version
	requireNoError(t, damaged.runLocked(func() error {
		for _, row := range []change.Row{rows[1], rows[2], extra, altered} {
			damaged.index.putRow(row)
		}
		missing, _ := damaged.index.findRow(rows[3].Key, segment.HashKey(rows[3].Key))
		damaged.index.mask(missing)
		damaged.publishChange()
		return nil
	}))
	expected := map[string]verify.Kind{
		string(rows[1].Key): verify.KindStale, string(rows[2].Key): verify.KindExtra, string(rows[3].Key): verify.KindMissing,
		string(extra.Key): verify.KindExtra, string(altered.Key): verify.KindCorrupt,
	}
	report, actual := runVerify(false), map[string]verify.Kind{}
	for _, difference := range report.Differences {
		if difference.Replica == c.Nodes[1].Name {
			actual[string(difference.Key)] = difference.Kind
		}
	}
	if !maps.Equal(actual, expected) || len(report.Differences) != len(expected) {
		t.Fatalf("verify found %+v; expected %q on replica %s", report.Differences, expected, c.Nodes[1].Name)
	}
	runVerify(true)
	if report := runVerify(false); report.DifferenceCount != 0 {
		t.Fatalf("verify after the repair returned %+v", report)
	}
}

func newSourceStores() *memorystore.Cluster {
	return memorystore.NewCluster(benchmarkShards, 0, memorystore.Options{
		ComputeShard:     func(key []byte) int { return shipments.ComputeShard(key, benchmarkShards) },
		AppendProjection: shipments.AppendProjection,
	})
}

func TestStatisticsAndMetricsCountRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.applyBatch(newBatch(new(uint64), append(listShipments(0, 50), newTombstone(1))))
	if statistics, err := c.sinks[0].GetStatistics(c.ctx); err != nil || statistics.RowCount != 49 || statistics.TombstoneCount != 1 {
		t.Fatalf("the statistics are %+v with error %v; expected 49 rows and 1 tombstone", statistics, err)
	}
	registry := prometheus.NewPedanticRegistry()
	r := newTestReplica(t, Options{Schema: shipments, ShardCount: benchmarkShards, Metrics: registry}, smallLimits)
	requireNoError(t, r.streamRows(listShipments(0, 7)))
	families, err := registry.Gather()
	requireNoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue() + family.GetMetric()[0].GetCounter().GetValue()
	}
	if values["tablesplit_search_rows"] != 7 || values["tablesplit_search_changes_total"] != 7 {
		t.Fatalf("the metrics are %v; expected 7 rows and 7 changes", values)
	}
	requireNoError(t, r.engine.Close())
}
