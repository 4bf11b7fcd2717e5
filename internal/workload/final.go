package workload

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/history"
)

// exportPartRows is the number of rows in one export of a range of the total table.
const exportPartRows = 500_000

// ReadUnknownKeys reads, from the write side, each key with a write that is in doubt. Call it after Stop.
func (g *Generator) ReadUnknownKeys(ctx context.Context, table history.Table) error {
	keys := map[uint32]bool{}
	for _, operation := range g.Log.All() {
		if table.IsInDoubt(operation) {
			keys[operation.Key] = true
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for key := range keys {
		group.Go(func() error {
			read := g.sendRead(ctx, g.checker, history.Operation{Scheduled: g.GetElapsed(), Kind: history.Probe, Key: key})
			if read.Outcome != history.OK && read.Outcome != history.NotFound {
				return fmt.Errorf("the final read of key %s got the outcome %q", g.keys.FormatKey(key), read.Outcome)
			}
			return nil
		})
	}
	return group.Wait()
}

// Export selects the rows of one replica in a part of a copy.
type Export struct {
	From    history.Copy
	Options client.ExportOptions
}

// StoredRow is an exported row whose columns are those that the writes in Value produce.
type StoredRow struct {
	Key     uint32
	Value   history.Value
	Version history.Version
}

// RowIdentifier is Generator.IdentifyRows on some client machine.
type RowIdentifier func(ctx context.Context, export Export, visit func([]StoredRow) error) error

// plannedExport is an Export that starts at fraction of the replica that comparison checks.
type plannedExport struct {
	Export
	comparison *history.Comparison
	fraction   float64
}

// CompareReplicas exports every replica of the given copies through identifiers,
// compares it with model, and returns the number of rows that it compared.
func (g *Generator) CompareReplicas(ctx context.Context, model *history.Model, copies []history.Copy, searchPartitionCount int, identifiers []RowIdentifier) (int64, error) {
	reader, err := g.connectExporter()
	if err != nil {
		return 0, err
	}
	var rowCount atomic.Int64
	var comparisons []*history.Comparison
	var planned []plannedExport
	group, ctx := errgroup.WithContext(ctx)
	idle := make(chan RowIdentifier, len(identifiers)*max(2, runtime.GOMAXPROCS(0)/2))
	for index := range cap(idle) {
		idle <- identifiers[index%len(identifiers)]
	}
	group.SetLimit(cap(idle))
	for _, from := range copies {
		exportsByRank, err := g.planExports(reader, from, model.CountKeys(), searchPartitionCount)
		if err != nil {
			return 0, err
		}
		for rank, exports := range exportsByRank {
			comparison := model.NewComparison(fmt.Sprintf("%v (replica %d of each group)", from, rank), g.Anomalies)
			comparisons = append(comparisons, comparison)
			for index, options := range exports {
				planned = append(planned, plannedExport{Export{From: from, Options: options}, comparison, float64(index) / float64(len(exports))})
			}
		}
	}
	// All replicas advance together. One after the other, a single host's bandwidth would be the limit.
	slices.SortStableFunc(planned, func(a, b plannedExport) int { return cmp.Compare(a.fraction, b.fraction) })
	for _, export := range planned {
		group.Go(func() error {
			identifyRows := <-idle
			defer func() { idle <- identifyRows }()
			if err := identifyRows(ctx, export.Export, func(rows []StoredRow) error {
				for _, row := range rows {
					export.comparison.AddRow(export.Options.Replica, row.Key, row.Value, row.Version)
				}
				rowCount.Add(int64(len(rows)))
				return nil
			}); err != nil {
				return fmt.Errorf("export %v from %s: %w", export.From, export.Options.Replica, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return rowCount.Load(), err
	}
	for _, comparison := range comparisons {
		group.Go(func() error {
			comparison.Finish()
			return nil
		})
	}
	return rowCount.Load(), group.Wait()
}

// planExports returns, for each rank in the groups' replica lists, exports that cover the whole copy.
func (g *Generator) planExports(reader *client.Client, from history.Copy, keyCount uint32, searchPartitionCount int) (map[int][]client.ExportOptions, error) {
	var parts []client.ExportOptions
	if from == history.Shards {
		for shard := range g.spec.Shards {
			parts = append(parts, client.ExportOptions{From: client.Shards, Shards: []int{shard}})
		}
	} else {
		codec := g.getCodec()
		defer g.codecs.Put(codec)
		groupCount, partRows := 1, uint32(exportPartRows)
		if from == history.SearchIndex {
			groupCount, partRows = searchPartitionCount, keyCount+1
		}
		ranges := []client.KeyRange{{}}
		for _, shipmentID := range g.keys.SplitShipmentIDs(keyCount, int(keyCount/partRows)) {
			boundary := append([]byte(nil), codec.encodeIDs(shipmentID, 0)...)
			ranges[len(ranges)-1].End = boundary
			ranges = append(ranges, client.KeyRange{Start: boundary})
		}
		for first := range min(groupCount, g.spec.Shards) {
			var shards []int
			for shard := first; shard < g.spec.Shards; shard += groupCount {
				shards = append(shards, shard)
			}
			for _, keyRange := range ranges {
				parts = append(parts, client.ExportOptions{From: copyNames[from], Shards: shards, Range: keyRange})
			}
		}
	}
	replicasByPart, rankCount := make([][]string, len(parts)), 0
	for index, part := range parts {
		replicas, err := reader.ListReplicas(part.From, part.Shards[0])
		if err != nil || len(replicas) == 0 {
			return nil, fmt.Errorf("%v lists no replica of shard %d: %w", from, part.Shards[0], err)
		}
		replicasByPart[index], rankCount = replicas, max(rankCount, len(replicas))
	}
	exportsByRank := map[int][]client.ExportOptions{}
	for rank := range rankCount {
		for index, part := range parts {
			part.Replica = replicasByPart[index][rank%len(replicasByPart[index])]
			exportsByRank[rank] = append(exportsByRank[rank], part)
		}
	}
	return exportsByRank, nil
}

// IdentifyRows passes the rows of export to visit, in pages that are valid until it returns.
// A row that no write produced, or that is in the wrong shard, goes to Anomalies instead.
func (g *Generator) IdentifyRows(ctx context.Context, export Export, visit func([]StoredRow) error) error {
	reader, err := g.connectExporter()
	if err != nil {
		return err
	}
	codec, options := g.getCodec(), export.Options
	defer g.codecs.Put(codec)
	var rows []StoredRow
	_, err = reader.Export(ctx, options, func(page []client.EncodedRow) error {
		rows = rows[:0]
		for index := range page {
			key, value, err := codec.identifyRow(&page[index], export.From)
			switch {
			case err != nil:
				g.Anomalies.Add(history.CorruptRow, "on %s, %v", options.Replica, err)
			case export.From == history.Shards && !slices.Contains(options.Shards, codec.schema.ComputeShard(page[index].Key, g.spec.Shards)):
				g.Anomalies.Add(history.ExtraRow, "shard %v on %s holds key %s of another shard", options.Shards, options.Replica, g.keys.FormatKey(key))
			default:
				rows = append(rows, StoredRow{Key: key, Value: value, Version: g.convertRowVersion(value, page[index].Version)})
			}
		}
		return visit(rows)
	})
	return err
}
