package history

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

// Keys 0 and 1 are preloaded, and keys 2 and 3 start absent. All are in shard 0.
var testTable = Table{PreloadedCount: 2, KeyCount: 4, ComputeShard: func(uint32) int { return 0 }, FormatKey: func(key uint32) string { return fmt.Sprint(key) }}

const preloadedPosition = 1

// recorder builds the history of key 0, unless a test changes the Key of an operation.
type recorder struct{ log Log }

func (r *recorder) addWrite(kind Kind, called, returned time.Duration, outcome Outcome, position uint64) *Operation {
	id, write := r.log.Append()
	*write = Operation{Kind: kind, Called: called, Returned: returned, Outcome: outcome, Value: Value{Last: id}}
	if outcome == OK {
		write.Version = NewVersion(1, position)
	}
	return write
}

func (r *recorder) addRead(from Copy, called, returned time.Duration, value Value, position uint64) *Operation {
	_, read := r.log.Append()
	*read = Operation{Kind: Read, Copy: from, Called: called, Returned: returned, Outcome: OK, Value: value, Version: NewVersion(1, position)}
	return read
}

func (r *recorder) addNotFound(from Copy, called, returned time.Duration) {
	_, read := r.log.Append()
	*read = Operation{Kind: Read, Copy: from, Called: called, Returned: returned, Outcome: NotFound}
}

func requireKinds(t *testing.T, anomalies *Anomalies, expected AnomalyKind) {
	t.Helper()
	kinds := slices.Collect(maps.Keys(anomalies.CountByKind()))
	if expected == "" && len(kinds) > 0 || expected != "" && !slices.Equal(kinds, []AnomalyKind{expected}) {
		t.Fatalf("expected the anomaly %q, and got %q", expected, anomalies.ListExamples())
	}
}

func TestCheckClassifiesHistories(t *testing.T) {
	for _, test := range []struct {
		name     string
		expected AnomalyKind
		record   func(r *recorder)
	}{
		{"a read concurrent with a write shows the old row", "", func(r *recorder) {
			r.addWrite(Put, 1, 5, OK, 10)
			r.addRead(Owner, 2, 6, Value{}, preloadedPosition)
		}},
		{"a lagging sink shows old states in order", "", func(r *recorder) {
			r.addWrite(Patch, 1, 2, OK, 10)
			r.addWrite(Delete, 3, 4, OK, 11)
			r.addWrite(Insert, 5, 6, OK, 12)
			r.addRead(Shards, 7, 8, Value{}, preloadedPosition)
			r.addRead(Shards, 9, 10, Value{Last: 1}, 10)
			r.addNotFound(Shards, 11, 12)
			r.addRead(Shards, 13, 14, Value{3, 3}, 12)
			r.addRead(SearchIndex, 15, 16, Value{}, preloadedPosition)
		}},
		{"an unknown write takes effect after it timed out", "", func(r *recorder) {
			r.addWrite(Put, 1, 2, Unknown, 0)
			r.addRead(Owner, 3, 4, Value{}, preloadedPosition)
			r.addRead(Owner, 5, 6, Value{1, 1}, 10)
		}},
		{"an unknown delete explains a later insert", "", func(r *recorder) {
			r.addWrite(Delete, 1, 2, Unknown, 0)
			r.addNotFound(Total, 3, 4)
			r.addWrite(Insert, 5, 6, OK, 11)
			r.addRead(Owner, 7, 8, Value{3, 3}, 11)
		}},
		{"a stale read from the write side", NotLinearizable, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addRead(Owner, 3, 4, Value{}, preloadedPosition)
		}},
		{"a stale read beside an unknown write", NotLinearizable, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Patch, 3, 4, Unknown, 0)
			r.addRead(Owner, 5, 6, Value{}, preloadedPosition)
		}},
		{"versions against real time", NotLinearizable, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 11)
			r.addWrite(Put, 3, 4, OK, 10)
		}},
		{"two compare-and-set writes win from one version", NotLinearizable, func(r *recorder) {
			version := r.addWrite(Put, 1, 2, OK, 10).Version
			r.addWrite(Patch, 3, 6, OK, 11).Condition = version
			r.addWrite(Patch, 4, 5, OK, 12).Condition = version
		}},
		{"a matching compare-and-set is refused", NotLinearizable, func(r *recorder) {
			version := r.addWrite(Put, 1, 2, OK, 10).Version
			r.addWrite(Patch, 3, 4, PreconditionFailed, 0).Condition = version
		}},
		{"a patch of a deleted row succeeds", NotLinearizable, func(r *recorder) {
			r.addWrite(Delete, 1, 2, OK, 10)
			r.addWrite(Patch, 3, 4, OK, 11)
		}},
		{"a patch lands on a row that lost a put", NotLinearizable, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Patch, 3, 4, OK, 11)
			r.addRead(Owner, 5, 6, Value{Last: 2}, 11)
		}},
		{"a sink shows a patch over the wrong row", CorruptRow, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Patch, 3, 4, OK, 11)
			r.addRead(Total, 5, 6, Value{Last: 2}, 11)
		}},
		{"a resend gets a new version", AppliedTwice, func(r *recorder) {
			write := r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Resend, 3, 4, OK, 11).Value = write.Value
		}},
		{"a write shows at a second version", AppliedTwice, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addRead(Shards, 3, 4, Value{1, 1}, 11)
		}},
		{"a refused write shows", PhantomWrite, func(r *recorder) {
			r.addWrite(Put, 1, 2, NotApplied, 0)
			r.addRead(SearchIndex, 3, 4, Value{1, 1}, 10)
		}},
		{"a sink goes back for another client", BackwardRead, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addRead(SearchIndex, 3, 4, Value{1, 1}, 10).Kind = Hit
			r.addRead(SearchIndex, 5, 6, Value{}, preloadedPosition).Client = 7
		}},
		{"a sink lacks a row that was never deleted", BackwardRead, func(r *recorder) { r.addNotFound(Shards, 1, 2) }},
		{"a deleted row returns in a sink", Resurrection, func(r *recorder) {
			r.addWrite(Delete, 1, 2, OK, 10)
			r.addNotFound(Shards, 3, 4)
			r.addRead(Shards, 5, 6, Value{}, preloadedPosition)
		}},
		{"a row returns after an unknown delete showed", Resurrection, func(r *recorder) {
			r.addWrite(Delete, 1, 2, Unknown, 0)
			r.addNotFound(Shards, 3, 4)
			r.addRead(Shards, 5, 6, Value{}, preloadedPosition)
			r.addNotFound(Owner, 7, 8)
		}},
		{"no read follows an unknown write", Undecided, func(r *recorder) { r.addWrite(Put, 1, 2, Unknown, 0) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			test.record(&r)
			Check(&r.log, testTable, nil, &anomalies)
			requireKinds(t, &anomalies, test.expected)
		})
	}
}

func TestCheckFindsTwoWriteSides(t *testing.T) {
	cutover := []Handoff{{Shards: []int{0}, To: Shards, Called: 10, Returned: 20}}
	for _, test := range []struct {
		name     string
		called   [2]time.Duration // of a write to the total table, and of one to the shard
		expected AnomalyKind
	}{
		{"one side after the other", [2]time.Duration{12, 15}, ""},
		{"the old side after the new one", [2]time.Duration{15, 12}, TwoWriteSides},
		{"the old side after the cutover", [2]time.Duration{21, 25}, TwoWriteSides},
		{"the new side before the cutover", [2]time.Duration{2, 5}, TwoWriteSides},
	} {
		t.Run(test.name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			r.addWrite(Put, test.called[0], test.called[0]+1, OK, 10)
			other := r.addWrite(Put, test.called[1], test.called[1]+1, OK, 0)
			other.Key, other.Version = 1, NewVersion(2, 1)
			Check(&r.log, testTable, cutover, &anomalies)
			requireKinds(t, &anomalies, test.expected)
		})
	}
}

func TestComparisonClassifiesFinalContents(t *testing.T) {
	type row struct {
		key      uint32
		value    Value
		position uint64
	}
	updated := row{0, Value{1, 1}, 10}
	for name, test := range map[string]struct {
		rows     []row
		expected AnomalyKind
	}{
		"exact":          {[]row{updated}, ""},
		"missing":        {nil, LostWrite},
		"stale":          {[]row{{0, Value{}, preloadedPosition}}, LostWrite},
		"new version":    {[]row{{0, Value{1, 1}, 99}}, AppliedTwice},
		"resurrected":    {[]row{updated, {1, Value{}, preloadedPosition}}, Resurrection},
		"never inserted": {[]row{updated, {2, Value{9, 9}, 12}}, ExtraRow},
		"unknown key":    {[]row{updated, {77, Value{}, 12}}, ExtraRow},
		"listed twice":   {[]row{updated, updated}, ExtraRow},
	} {
		t.Run(name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Delete, 3, 4, OK, 11).Key = 1
			model, _ := Check(&r.log, testTable, nil, &anomalies)
			comparison := model.NewComparison("copy", &anomalies)
			for _, stored := range test.rows {
				comparison.AddRows("node", []StoredRow{{stored.key, stored.value, NewVersion(1, stored.position)}})
			}
			comparison.Finish()
			requireKinds(t, &anomalies, test.expected)
		})
	}
}
