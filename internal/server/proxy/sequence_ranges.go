package proxy

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// reservedValueCount is how far ahead of a sequence's last value no other shard may write. The ranges cover nearly all of
// bigint, so reserving them whole would refuse every random or time-based id.
const reservedValueCount = 1 << 32

var errValueNotYetIssued = &route.Refusal{
	Reason: "the statement writes a unique value that the sequence of another shard will issue",
	Fix:    "Leave the value to the column's default.",
}

// requireUnreservedValues refuses a value such as max(id) + 1. One server would instead fail the later insert that draws it
// from the sequence, but that shard's index does not have this row.
func (s *session) requireUnreservedValues(lookup *route.RowLookup, target *side) error {
	if len(lookup.Columns) > 1 || lookup.Columns[0].Type != route.IntegerType {
		return nil
	}
	values := make([]int64, len(lookup.Values[0]))
	for index, text := range lookup.Values[0] {
		values[index], _ = strconv.ParseInt(text, 10, 64) // It is canonical.
	}
	slices.Sort(values)
	hasValueIn := func(first, last int64) bool {
		index, _ := slices.BinarySearch(values, first)
		return index < len(values) && values[index] <= last
	}
	for _, other := range s.proxy.shardSides {
		if other == target || !s.routing.ownership.IsCutOver(other.shard) {
			continue
		}
		ranges, err := s.listSequenceRanges(other, lookup)
		if err != nil {
			return err
		}
		for _, sequence := range ranges {
			if sequence.Schema != other.schema || !hasValueIn(sequence.Minimum, sequence.Maximum) {
				continue
			}
			var last *int64
			if err := s.runUnlocked(func() (err error) {
				last, err = other.database.catalog.ReadLastValue(sequence.OID)
				return err
			}); err != nil {
				return cmp.Or(s.failure, errors.Join(errRetry, err))
			}
			// An application that gives every value itself never uses the sequence.
			if last != nil && *last < sequence.Maximum &&
				hasValueIn(*last+1, *last+min(reservedValueCount, sequence.Maximum-*last)) {
				return errValueNotYetIssued
			}
		}
	}
	return nil
}

// listSequenceRanges returns those of a lookup's column in every schema of a shard's database.
func (s *session) listSequenceRanges(shard *side, lookup *route.RowLookup) ([]source.SequenceRange, error) {
	description, err := s.getDescription(shard.database.catalog)
	if err != nil {
		return nil, err
	}
	return description.Ranges[[2]string{lookup.Table.Name, lookup.Columns[0].Name}], nil
}
