package splitter

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	sampleRangeCount = 32
	sampleRangeBytes = 512 << 10
	// skewLimit is the multiple of the mean shard's rows above which the largest shard gets a warning.
	skewLimit = 4
	// maxShardShare gets a warning too, because no shard of up to skewLimit can exceed that multiple.
	maxShardShare = 0.8
	// minSampleRowsPerShard is the sample size below which chance alone looks like skew.
	minSampleRowsPerShard = 10
	listedShardKeyCount   = 3
)

// rowSample counts rows from the starts of evenly spaced key ranges.
type rowSample struct {
	rowCount   int
	byShard    map[int]int
	byShardKey map[string]int
}

// sampleRows reads and validates a sample of the rows that the total table owns.
func (s *Service) sampleRows(ctx context.Context, total *storeObservation) (rowSample, error) {
	sample := rowSample{byShard: map[int]int{}, byShardKey: map[string]int{}}
	var owned []int
	for i := range total.state.Shards {
		if total.state.Owns(&total.state.Shards[i]) {
			owned = append(owned, total.state.Shards[i].Shard)
		}
	}
	if len(owned) < s.Cluster.Shards {
		return sample, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 6*storeTimeout)
	defer cancel()
	ranges, err := s.Topology.Total.SplitRanges(ctx, int(min(max(total.statistics.RowBytes/sampleRangeCount, sampleRangeBytes), 1<<30)))
	ranges = intersectRanges(ranges, s.Topology.MainKeys)
	var cells [][]byte
	column := s.Schema.ShardKeyColumn()
	for i := 0; i < len(ranges) && err == nil; i += max(1, len(ranges)/sampleRangeCount) {
		_, err = s.Topology.Total.Scan(ctx, &change.Scan{Range: ranges[i], MaxBytes: sampleRangeBytes}, func(rows []change.Row) (err error) {
			for _, row := range rows {
				if cells, err = s.Schema.DecodeCells(cells, row.Key, row.Value); err != nil {
					return err
				}
				sample.rowCount++
				sample.byShard[row.Shard]++
				sample.byShardKey[string(s.Schema.Columns()[column].Type.AppendText(nil, cells[column]))]++
			}
			return nil
		})
	}
	return sample, err
}

func intersectRanges(ranges []change.KeyRange, limit change.KeyRange) (parts []change.KeyRange) {
	for _, keyRange := range ranges {
		if part, isOverlapping := keyRange.Intersect(limit); isOverlapping {
			parts = append(parts, part)
		}
	}
	return parts
}

// isSkewed takes the largest shard's share of the sampled rows.
func isSkewed(share float64, rowCount, shardCount int) bool {
	if shardCount > 1 && share > maxShardShare && rowCount >= 2*minSampleRowsPerShard {
		return true
	}
	return share*float64(shardCount) > skewLimit && rowCount >= minSampleRowsPerShard*shardCount
}

func (s *Service) checkSkew(sample rowSample, hotKeys []change.HotShardKey) admin.Finding {
	if sample.rowCount == 0 {
		return newFinding("skew", admin.SeverityOK, "", "no rows were sampled: the table is empty or already cut over")
	}
	largest := slices.MaxFunc(slices.Sorted(maps.Keys(sample.byShard)), func(a, b int) int { return sample.byShard[a] - sample.byShard[b] })
	keys := slices.SortedFunc(maps.Keys(sample.byShardKey), func(a, b string) int {
		return cmp.Or(sample.byShardKey[b]-sample.byShardKey[a], cmp.Compare(a, b))
	})
	var parts []string
	for _, key := range keys[:min(len(keys), listedShardKeyCount)] {
		parts = append(parts, fmt.Sprintf("%q %.1f%%", key, 100*float64(sample.byShardKey[key])/float64(sample.rowCount)))
	}
	share := float64(sample.byShard[largest]) / float64(sample.rowCount)
	ratio := share * float64(s.Cluster.Shards)
	finding := newFinding("skew", admin.SeverityOK, "", "shard %d has %.1f%% of %d sampled rows, %.1f times the mean; the largest values of %s are %s",
		largest, 100*share, sample.rowCount, ratio, s.Cluster.Schema.ShardKey, strings.Join(parts, ", "))
	if len(hotKeys) > 0 {
		finding.Message += fmt.Sprintf("; %q gets %.0f%% of the writes", hotKeys[0].Value, 100*hotKeys[0].Share)
	}
	if isSkewed(share, sample.rowCount, s.Cluster.Shards) {
		finding.Severity, finding.Fix = admin.SeverityWarning, "one value's rows cannot be split: size that shard's nodes for them, or choose another shard_key"
	}
	return finding
}
