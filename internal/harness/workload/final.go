package workload

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// One export covers totalExportKeys keys of the total table, or a partition's share of indexExportKeys.
const totalExportKeys, indexExportKeys = 500_000, 16_000_000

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

// RowIdentifier is Generator.IdentifyRows on some machine.
type RowIdentifier func(ctx context.Context, export Export, visit func([]history.StoredRow) error) error

// PlannedExport is an Export that starts at fraction of the replica that comparison checks.
type PlannedExport struct {
	Export
	comparison *history.Comparison
	fraction   float64
}

// FinalComparison compares every replica of some copies with a model.
type FinalComparison struct {
	// Exports advance through all replicas together. One after the other, a single host's bandwidth would be the limit.
	Exports     []PlannedExport
	comparisons []*history.Comparison
	rowCount    atomic.Int64
}

// PlanComparison returns the comparison of copies with model. Run each of its Exports once, and then call Finish.
func (g *Generator) PlanComparison(
	model *history.Model, copies []history.Copy, searchPartitionCount int,
) (*FinalComparison, error) {
	reader, err := g.connectExporter()
	if err != nil {
		return nil, err
	}
	c := &FinalComparison{}
	for _, from := range copies {
		exportsByRank, err := g.planExports(reader, from, model.CountKeys(), searchPartitionCount)
		if err != nil {
			return nil, err
		}
		for rank, exports := range exportsByRank {
			comparison := model.NewComparison(fmt.Sprintf("%v (replica %d of each group)", from, rank), g.Anomalies)
			c.comparisons = append(c.comparisons, comparison)
			for index, options := range exports {
				fraction := float64(index) / float64(len(exports))
				c.Exports = append(c.Exports, PlannedExport{Export{From: from, Options: options}, comparison, fraction})
			}
		}
	}
	slices.SortStableFunc(c.Exports, func(a, b PlannedExport) int { return cmp.Compare(a.fraction, b.fraction) })
	return c, nil
}

// RunExports compares the rows of exports, which it spreads over identifiers. It is safe for concurrent use.
func (c *FinalComparison) RunExports(ctx context.Context, exports []PlannedExport, identifiers []RowIdentifier) error {
	group, ctx := errgroup.WithContext(ctx)
	idle := make(chan RowIdentifier, len(identifiers)*max(2, runtime.GOMAXPROCS(0)/2))
	for index := range cap(idle) {
		idle <- identifiers[index%len(identifiers)]
	}
	group.SetLimit(cap(idle))
	for _, export := range exports {
		group.Go(func() error {
			identifyRows := <-idle
			defer func() { idle <- identifyRows }()
			if err := identifyRows(ctx, export.Export, func(rows []history.StoredRow) error {
				export.comparison.AddRows(export.Options.Replica, rows)
				c.rowCount.Add(int64(len(rows)))
				return nil
			}); err != nil {
				return fmt.Errorf("export %v from %s: %w", export.From, export.Options.Replica, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// CountRows returns the number of rows that have been compared.
func (c *FinalComparison) CountRows() int64 { return c.rowCount.Load() }

// Finish reports the rows that a replica lacks.
func (c *FinalComparison) Finish() {
	var workers sync.WaitGroup
	for _, comparison := range c.comparisons {
		workers.Go(comparison.Finish)
	}
	workers.Wait()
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
		groupCount, partRows := 1, uint32(totalExportKeys)
		if from == history.SearchIndex {
			groupCount, partRows = searchPartitionCount, indexExportKeys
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
func (g *Generator) IdentifyRows(ctx context.Context, export Export, visit func([]history.StoredRow) error) error {
	reader, err := g.connectExporter()
	if err != nil {
		return err
	}
	codec, options := g.getCodec(), export.Options
	defer g.codecs.Put(codec)
	var rows []history.StoredRow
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
				version := g.convertRowVersion(value, page[index].Version)
				rows = append(rows, history.StoredRow{Key: key, Value: value, Version: version})
			}
		}
		return visit(rows)
	})
	return err
}
