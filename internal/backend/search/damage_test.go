package search

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/verify"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// encodeWithWrongPosting returns a segment with intact rows and a valid checksum, in which q finds one row fewer.
func encodeWithWrongPosting(t *testing.T, layout *segment.Layout, rows []change.Row, q *query.Query) []byte {
	builder := layout.NewBuilder()
	for i := range rows {
		requireNoError(t, builder.Add(&rows[i]))
	}
	// readSegment returns no rows for a malformed segment.
	readSegment := func(data []byte) (stored []change.Row, hitCount int64) {
		_ = guardReads(func() error {
			segments, err := layout.Parse(data)
			if err != nil {
				return err
			}
			searcher := layout.NewSearcher(q)
			searcher.AddSegment(segments[0], nil)
			result, err := searcher.Finish()
			var reader segment.Reader
			reader.Select(segments[0])
			for row := range segments[0].GetRowCount() {
				stored = append(stored, reader.GetHeader(row))
				stored[row].Value = bytes.Clone(reader.ReadValue(row))
			}
			hitCount = result.Total
			return err
		})
		return stored, hitCount
	}
	intact := builder.Finish(nil, segment.FormatV1)
	expectedRows, expectedCount := readSegment(intact)
	for bit, end := 0, len(intact)-8; bit < 8*end; bit++ {
		data := bytes.Clone(intact)
		data[bit/8] ^= 1 << (bit % 8)
		binary.LittleEndian.PutUint64(data[end:], xxh3.Hash(data[:end]))
		stored, hitCount := readSegment(data)
		if hitCount == expectedCount-1 && slices.EqualFunc(stored, expectedRows, func(a, b change.Row) bool {
			return a.Deleted == b.Deleted && bytes.Equal(a.Value, b.Value)
		}) {
			return data
		}
	}
	t.Fatal("no bit of the segment is a posting of the query")
	return nil
}

func TestVerifyFindsAndRepairsAWrongPostingOnEachReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Options{Schema: shipments, ShardCount: benchmarkShards, PartitionCount: 1})
	c.joinTotalLog()
	c.completeCopy(0)
	stores, rows := newSourceStores(), listShipments(0, 12)
	topology := change.NewTopology(stores.Total, stores.Topology.Shards, c.sinks)
	topology.Targets = slices.DeleteFunc(topology.Targets, func(target change.Target) bool { return target.Log >= 0 })
	for _, row := range rows {
		_, err := stores.Write(c.ctx, &change.Write{Operation: change.OperationPut, Key: row.Key, Value: row.Value})
		requireNoError(t, err)
	}
	c.applyBatch(newBatch(new(uint64), rows))
	runVerify := func(isRepair bool) verify.Report {
		report, err := verify.Run(c.ctx, verify.Options{Topology: topology, Repair: isRepair})
		requireNoError(t, err)
		return report
	}
	if report := runVerify(false); !report.HasPassed() {
		t.Fatalf("verify of equal copies returned %+v", report)
	}
	cells, err := shipments.DecodeCells(nil, rows[0].Key, rows[0].Value)
	requireNoError(t, err)
	status, _ := shipments.ColumnIndex("status")
	q, err := query.Parse(shipments, []byte(`{"filter": {"status": "`+string(cells[status])+`"}}`))
	requireNoError(t, err)

	for _, node := range c.Nodes {
		p := getPartition(node)
		countHits := func() int64 {
			result, err := p.search(q)
			requireNoError(t, err)
			return result.Total
		}
		expectedCount := countHits()
		file, err := p.directory.createSegmentFile(
			bytes.NewReader(encodeWithWrongPosting(t, p.engine.layout, rows, q)), p.engine.layout)
		requireNoError(t, err)
		requireNoError(t, p.runLocked(func() error {
			p.index.dropAll()
			p.index.insertSegment(newSegmentPart(file, file.segments[0], nil), nil)
			return nil
		}))
		file.release()
		if count := countHits(); count != expectedCount-1 {
			t.Fatalf("the query has %d hits with the wrong posting, expected %d", count, expectedCount-1)
		}
		report := runVerify(false)
		if report.HasPassed() || slices.ContainsFunc(report.Differences, func(difference verify.Difference) bool {
			return difference.Replica != node.Name || difference.Kind != verify.KindCorrupt
		}) {
			t.Fatalf("verify returned %+v, expected corrupt rows on replica %s", report, node.Name)
		}
		if report := runVerify(true); !report.HasPassed() || countHits() != expectedCount {
			t.Fatalf("the query has %d hits after the repair %+v, expected %d", countHits(), report, expectedCount)
		}
	}
}
