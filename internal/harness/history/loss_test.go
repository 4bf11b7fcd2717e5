package history

import (
	"testing"
	"time"
)

type historyTest struct {
	name     string
	expected AnomalyKind
	record   func(r *recorder)
}

func runHistoryTests(t *testing.T, table Table, handoffs []Handoff, tests []historyTest) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			test.record(&r)
			Check(&r.log, table, handoffs, &anomalies)
			requireKinds(t, &anomalies, test.expected)
		})
	}
}

func TestForcedRecoveryMayLoseOnlyTheAnnouncedWrites(t *testing.T) {
	table := testTable
	table.Losses = []Loss{
		{Side: Total, From: 10, Until: 20, Repaired: 30}, {Side: Shards, From: 50, Until: 60, Repaired: 70},
	}
	recordLostPut := func(called time.Duration) func(*recorder) {
		return func(r *recorder) {
			r.addWrite(Put, called, called+1, OK, 10)
			r.addRead(Owner, called+2, called+3, Value{1, 1}, 10)
			r.addRead(Shards, called+12, called+13, Value{1, 1}, 10)
			r.addRead(Owner, 100, 101, Value{}, preloadedPosition)
		}
	}
	runHistoryTests(t, table, nil, []historyTest{
		{"a write within the interval is lost, and a sink is repaired", "", func(r *recorder) {
			recordLostPut(12)(r)
			r.addRead(Shards, 31, 32, Value{}, 1000)
		}},
		{"an earlier write is lost", NotLinearizable, recordLostPut(8)},
		{"a later write is lost", NotLinearizable, recordLostPut(20)},
		{"a write of the other side is lost", NotLinearizable, recordLostPut(52)},
		{"an earlier write of the same key is lost too", NotLinearizable, func(r *recorder) {
			r.addWrite(Put, 1, 2, OK, 10)
			r.addWrite(Put, 12, 13, OK, 11)
			r.addRead(Owner, 100, 101, Value{}, preloadedPosition)
		}},
		{"a sink goes back again after its repair", BackwardRead, func(r *recorder) {
			recordLostPut(12)(r)
			r.addRead(Shards, 31, 32, Value{1, 1}, 10)
			r.addRead(Shards, 33, 34, Value{}, 1000)
		}},
	})
}

func TestHistoryOfSQLClients(t *testing.T) {
	table := testTable
	table.HasOpaqueVersions = true
	addWrite := func(r *recorder, kind Kind, side Copy, called time.Duration, outcome Outcome, order Version) {
		write := r.addWrite(kind, called, called+1, outcome, 0)
		write.Copy, write.Version = side, order
	}
	runHistoryTests(t, table, []Handoff{{Shards: []int{0}, To: Shards, Called: 10, Returned: 11}}, []historyTest{
		{"each copy has its own versions", "", func(r *recorder) {
			addWrite(r, Put, Total, 1, OK, 2)
			r.addRead(Shards, 3, 4, Value{}, 900)
			r.addRead(Shards, 5, 6, Value{1, 1}, 70)
			r.addRead(SearchIndex, 5, 6, Value{1, 1}, 80)
		}},
		{"a commit of unknown outcome did not happen", "", func(r *recorder) {
			addWrite(r, Delete, Total, 1, Unknown, 2)
			addWrite(r, Patch, Total, 3, OK, 3)
			r.addRead(Owner, 5, 6, Value{Last: 2}, 0)
		}},
		{"a sink goes back", BackwardRead, func(r *recorder) {
			addWrite(r, Put, Total, 1, Unknown, 2)
			addWrite(r, Put, Total, 1, OK, 3)
			r.addRead(Shards, 3, 4, Value{2, 2}, 70)
			r.addRead(Shards, 5, 6, Value{1, 1}, 80)
		}},
		{"the old side commits a write", TwoWriteSides, func(r *recorder) { addWrite(r, Put, Total, 12, OK, 2) }},
		{"the old side commits a statement that matches no row", TwoWriteSides, func(r *recorder) {
			addWrite(r, Insert, Total, 12, PreconditionFailed, 0)
		}},
		{"a statement misses a row that exists", NotLinearizable, func(r *recorder) {
			addWrite(r, Delete, Shards, 12, NotFound, 0)
		}},
	})
}
