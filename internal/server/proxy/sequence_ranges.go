package proxy

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// reservedValueCount is how far ahead of a sequence's last value no other shard may write. Reserving a whole range would
// refuse the random ids that fall into it.
const reservedValueCount = 1 << 32

var errValueNotYetIssued = &route.Refusal{
	Reason: "the statement writes a unique value that the sequence of another shard will issue",
	Fix:    "Leave the value to the column's default.",
}

var errOpenInsert = errors.New("a transaction on another side, which may have generated the unique value, is still open")

// sideSequence is a sequence of a write side.
type sideSequence struct {
	source.SequenceRange
	side   *side
	server *source.Source
}

// checkSequenceRanges handles the written values that belong to the sequence of another write side than target.
//
//   - One that it has issued may be in an uncommitted row, which no lookup sees. So that row's transaction has to end first.
//   - One that a shard is about to issue, such as max(id) + 1, is refused. One server would instead fail the later insert
//     that draws it, but that shard's index does not have this row. The source's index does get it.
func (s *session) checkSequenceRanges(lookup *route.RowLookup, target *side) error {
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
	sequences, err := s.listOtherSequences(lookup, target)
	if err != nil {
		return err
	}
	for _, sequence := range sequences {
		if !hasValueIn(sequence.Minimum, sequence.Maximum) {
			continue
		}
		var last *int64
		err := s.runOwnQuery(func() (err error) {
			last, err = sequence.server.ReadLastValue(sequence.OID)
			return err
		})
		switch {
		case err != nil, last == nil: // An application that gives every value itself never uses the sequence.
		case !sequence.side.isSource() && *last < sequence.Maximum &&
			hasValueIn(*last+1, *last+min(reservedValueCount, sequence.Maximum-*last)):
			err = errValueNotYetIssued
		case hasValueIn(sequence.Minimum, *last):
			err = s.awaitIssuedValues(lookup, values, sequence, *last)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listOtherSequences returns the sequences that fill a lookup's column on the write sides other than target.
func (s *session) listOtherSequences(lookup *route.RowLookup, target *side) (sequences []sideSequence, _ error) {
	column, d := [2]string{lookup.Table.Name, lookup.Columns[0].Name}, s.newDecider()
	hasSource := false
	for shard := range d.shards {
		other := d.getWriteSide(shard)
		if other == target || other.isSource() && hasSource {
			continue
		}
		// Any description has the source's ranges, and the statement needs that of target anyway.
		described := other.database.catalog
		if other.isSource() {
			described, hasSource = target.database.catalog, true
		}
		description, err := s.getDescription(described)
		if err != nil {
			return nil, err
		}
		ranges, server := description.Ranges[column], described.Source
		if other.isSource() {
			ranges, server = description.SourceRanges[column], s.proxy.source
		}
		for _, values := range ranges {
			if values.Schema == other.schema {
				sequences = append(sequences, sideSequence{values, other, server})
			}
		}
	}
	return sequences, nil
}

// awaitIssuedValues returns when none of values that sequence has issued, up to last, can be in an uncommitted row. One
// that the total table has is committed, so an upsert of existing rows waits for no transaction.
func (s *session) awaitIssuedValues(lookup *route.RowLookup, values []int64, sequence sideSequence, last int64) error {
	issued := route.RowLookup{Table: lookup.Table, Columns: lookup.Columns, Values: make([][]string, 1)}
	for _, value := range values {
		if value >= sequence.Minimum && value <= last {
			issued.Values[0] = append(issued.Values[0], strconv.FormatInt(value, 10))
		}
	}
	var keys []string
	if err := s.runOwnQuery(func() (err error) {
		keys, err = s.proxy.source.FindKeys(s.proxy.sourceSide.schema, &issued)
		return err
	}); err != nil || len(keys) == countRows(&issued) {
		return err
	}
	return s.awaitOpenInserts(sequence)
}

// awaitOpenInserts returns when the transactions that have inserted a value of sequence before the call have ended.
func (s *session) awaitOpenInserts(sequence sideSequence) error {
	var held hold
	defer s.endHold(&held)
	current := &insertWait{}
	s.routing.insertWait = current
	defer func() { s.routing.insertWait = nil }()
	var awaited []source.Transaction
	for {
		var open []source.Transaction
		if err := s.runOwnQuery(func() (err error) {
			open, err = sequence.server.ListOpenInserts(sequence.SequenceRange)
			return err
		}); err != nil {
			return err
		}
		if awaited != nil {
			// PREPARE TRANSACTION clears a transaction's ProcessID, and keeps its VirtualID.
			open = slices.DeleteFunc(open, func(found source.Transaction) bool {
				return !slices.ContainsFunc(awaited, func(other source.Transaction) bool { return other.VirtualID == found.VirtualID })
			})
		}
		if awaited = open; len(awaited) == 0 {
			return nil
		}
		if current.isVictim {
			return statementError{errDeadlock}
		}
		current.blockers = current.blockers[:0]
		for _, blocker := range awaited {
			current.blockers = append(current.blockers, Backend{sequence.side.database.index, blocker.ProcessID})
		}
		if s.hasOwnershipChanged() {
			return errRetry
		}
		if err := s.awaitRetry(&held, errOpenInsert); err != nil {
			return err
		}
	}
}

// runOwnQuery calls query, which uses one of the proxy's own connections. If that fails, the statement is routed again.
func (s *session) runOwnQuery(query func() error) error {
	if err := s.runUnlocked(query); err != nil {
		return cmp.Or(s.failure, errors.Join(errRetry, err))
	}
	return nil
}
