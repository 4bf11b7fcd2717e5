package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// ParseShards parses a list such as "0,5-9" into sorted, distinct shards.
func ParseShards(text string) ([]int, error) {
	var shards []int
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || first > last || last >= change.MaxShardCount {
			return nil, fmt.Errorf("%q is not a shard number below %d or an ascending range such as 5-9", part, change.MaxShardCount)
		}
		for shard := first; shard <= last; shard++ {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards), nil
}

// FormatShards is the inverse of ParseShards.
func FormatShards(shards []int) string {
	var parts []string
	for start := 0; start < len(shards); {
		end := start
		for end+1 < len(shards) && shards[end+1] == shards[end]+1 {
			end++
		}
		part := strconv.Itoa(shards[start])
		if end > start {
			part += "-" + strconv.Itoa(shards[end])
		}
		parts, start = append(parts, part), end+1
	}
	return strings.Join(parts, ",")
}

// DescribeShards returns "no shard", "shard 3" or "shards 0,5-9".
func DescribeShards(shards []int) string {
	switch len(shards) {
	case 0:
		return "no shard"
	case 1:
		return "shard " + FormatShards(shards)
	default:
		return "shards " + FormatShards(shards)
	}
}
