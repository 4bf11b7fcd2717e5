package traffic

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/pgroute"
)

const testShardCount = 4

type fixture struct {
	recorder    *Recorder
	catalog     *route.Catalog
	planner     *route.Planner
	lookupCount int
}

// newFixture has the table shipments, in which a row's account_id is the first digit of its id.
func newFixture() *fixture {
	newColumn := func(name string) *route.Column {
		return &route.Column{Name: name, Type: route.IntegerType, TypeOID: 20, TypeName: "int8", IsNotNull: true}
	}
	tables := []*route.Table{{
		Name: "shipments", ShardKey: "account_id", Columns: []*route.Column{newColumn("id"), newColumn("account_id")},
		UniqueKeys: []route.UniqueKey{{Columns: []string{"id"}}},
	}}
	objects := []route.Object{{Schema: "public", Name: "shipments", IsInGroup: true}, {Schema: "public", Name: "users"}}
	f := &fixture{catalog: route.NewCatalog("public", tables, objects, nil), planner: route.NewPlanner(1 << 20)}
	findKeys := func(lookup route.RowLookup) ([]string, error) {
		f.lookupCount++
		var keys []string
		for _, id := range lookup.Values[0] {
			keys = append(keys, id[:1])
		}
		return keys, nil
	}
	f.recorder = NewRecorder(Options{ShardCount: testShardCount, FindKeys: findKeys})
	f.recorder.sampler.maxDelay = time.Minute
	return f
}

func (f *fixture) send(text string) {
	tracker := f.recorder.NewTracker()
	for _, statement := range f.planner.PlanText(f.catalog, route.Environment{SearchPath: "public"}, text).Statements {
		tracker.RecordStatement(statement, nil)
	}
	tracker.EndTransaction()
}

func (f *fixture) listReasons() (reasons []string) {
	report := f.recorder.BuildReport(admin.QueriesRequest{})
	for _, refused := range report.ListRefused() {
		reasons = append(reasons, refused.Reason)
	}
	return reasons
}

func TestRefusalsFollowFromValuesAndTransactions(t *testing.T) {
	// A and B are keys in one shard, and C is in another.
	keysByShard := map[bool][]string{}
	for key := '1'; key <= '9'; key++ {
		isFirst := pgroute.ComputeShard(string(key), testShardCount) == pgroute.ComputeShard("1", testShardCount)
		keysByShard[isFirst] = append(keysByShard[isFirst], string(key))
	}
	replacer := strings.NewReplacer("$A", keysByShard[true][0], "$B", keysByShard[true][1], "$C", keysByShard[false][0],
		"WRITE", "DELETE FROM shipments WHERE", "READ_BY", "SELECT FROM shipments WHERE")
	for text, expected := range map[string]*route.Refusal{
		"WRITE account_id IN ($A, $B); WRITE id = $A1; TABLE users; READ_BY id = $C1": nil,
		"BEGIN ISOLATION LEVEL SERIALIZABLE; WRITE id = $A1; NOTIFY a":                nil,
		"TABLE shipments; WRITE account_id = $A":                                      nil,
		"WRITE id = $A1; COMMIT; WRITE id = $C1; COMMIT; DELETE FROM users":           nil,
		"UPDATE shipments SET account_id = $A WHERE id = $A1":                         nil,
		"SET LOCAL tablesplit.shard_key = 1; DELETE FROM shipments":                   nil,
		"/* tablesplit.shard_key=1 */ DELETE FROM shipments":                          nil,
		"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE users; READ_BY id = $A1":           nil,

		"WRITE account_id IN ($A, $C)":                               route.ErrSeveralShards,
		"WRITE id IN ($A1, $C1)":                                     route.ErrSeveralShards,
		"PREPARE p AS WRITE id IN ($1, $2); EXECUTE p ($A1, $C1)":    route.ErrSeveralShards,
		"WRITE account_id = 1.5":                                     route.ErrUnknownValue,
		"UPDATE shipments SET account_id = $B WHERE id = $A1":        route.ErrKeyChange,
		"UPDATE shipments SET account_id = $B WHERE account_id = $A": route.ErrKeyChange,
		"WRITE account_id = $A; WRITE account_id = $C":               route.ErrTwoSides,
		"WRITE id = $A1; WRITE id = $A1; WRITE id = $C1":             route.ErrTwoSides,
		"WRITE id = $A1; WRITE account_id = $C":                      route.ErrTwoSides,
		"WRITE account_id = $A; READ_BY id = $C1 FOR UPDATE":         route.ErrTwoSides,
		"WRITE id = $A1; DELETE FROM users":                          route.ErrTwoSides,
		"DELETE FROM users; WRITE id = $A1":                          route.ErrTwoSides,
		"WRITE id = $A1; PREPARE TRANSACTION 'a'":                    route.ErrTwoPhase,
		"WRITE id = $A1; TABLE shipments":                            route.ErrReadAfterWrite,
		"WRITE id = $A1; READ_BY account_id IN ($A, $C)":             route.ErrReadAfterWrite,

		"SELECT xmin FROM shipments WHERE id = $A1":                                    nil,
		"SELECT xmin FROM shipments":                                                   route.ErrSystemColumn,
		"WRITE id = $A1 RETURNING LOCALTIME; SELECT LOCALTIME":                         nil,
		"SELECT FROM users WHERE seen < LOCALTIME; WRITE id = $A1 RETURNING LOCALTIME": nil,
		"SELECT LOCALTIME; WRITE id = $A1 RETURNING LOCALTIME":                         route.ErrStartTime,

		"BEGIN ISOLATION LEVEL REPEATABLE READ; READ_BY id = $A1; TABLE users": route.ErrSnapshotOnOtherSide,
	} {
		f := newFixture()
		f.send(replacer.Replace(text))
		var expectedReasons []string
		if expected != nil {
			expectedReasons = []string{expected.Reason}
		}
		if reasons := f.listReasons(); !slices.Equal(reasons, expectedReasons) {
			t.Errorf("%s: got the refusals %q, expected %q", text, reasons, expectedReasons)
		}
	}
}

func TestReportHasSharesAndNoValues(t *testing.T) {
	f := newFixture()
	for id := range 3 {
		f.send(fmt.Sprintf("BEGIN; SELECT 'secret%d' FROM users; DELETE FROM shipments WHERE id = 1%[1]d; COMMIT", id))
	}
	f.send("TABLE shipments; COMMIT; TABLE shipments")
	report := f.recorder.BuildReport(admin.QueriesRequest{})
	var lines []string
	for _, current := range slices.Concat(report.Statements.Shapes, report.Transactions.Shapes) {
		lines = append(lines, fmt.Sprint(current.Share, " ", current.Route, " ", current.Statements))
	}
	slices.Sort(lines)
	expected := []string{
		"0.25 read across shards [TABLE shipments]",
		"0.375 shard by lookup [DELETE FROM shipments WHERE id = ?]",
		"0.375 source [SELECT ? FROM users]",
		"1 one shard [SELECT ? FROM users DELETE FROM shipments WHERE id = ?]",
	}
	if !slices.Equal(lines, expected) || f.lookupCount != 0 {
		t.Errorf("got %q after %d lookups, expected %q after none", lines, f.lookupCount, expected)
	}
}

func TestFullRecorderStillListsRefusals(t *testing.T) {
	const shapeCount = 6000
	f := newFixture()
	for i := range shapeCount {
		f.send(fmt.Sprintf("SELECT column%d FROM users", i))
	}
	f.send("DELETE FROM shipments")
	statements := f.recorder.BuildReport(admin.QueriesRequest{}).Statements
	if statements.Count != shapeCount+1 || len(statements.Shapes) >= shapeCount || !statements.Shapes[0].IsRefused {
		t.Errorf("got %d statements in %d shapes, first %+v",
			statements.Count, len(statements.Shapes), statements.Shapes[0])
	}
	if f.recorder.Clear(time.Hour); len(f.listReasons()) != 1 {
		t.Error("Clear removed a shape that was not idle")
	}
	f.recorder.Clear(0)
	f.send("TABLE users")
	if statements = f.recorder.BuildReport(admin.QueriesRequest{}).Statements; len(statements.Shapes) != 1 {
		t.Errorf("got %d shapes after Clear, expected 1", len(statements.Shapes))
	}
}

func TestSamplerLimitsEachShapeAndTheTotal(t *testing.T) {
	countTokens := func(s *sampler, shapeCount uint64, now time.Duration) (count int) {
		for i := range uint64(1000) {
			if s.takeToken(i%shapeCount, int64(time.Hour+now)) {
				count++
			}
		}
		return count
	}
	s := &sampler{}
	counts := []int{countTokens(s, 1, 0), countTokens(s, 1, 3*shapeInterval), countTokens(&sampler{}, 1000, 0)}
	if expected := []int{shapeBurst, 3, totalBurst}; !slices.Equal(counts, expected) {
		t.Errorf("got %v tokens, expected %v", counts, expected)
	}
}

func BenchmarkRecordStatement(b *testing.B) {
	f := newFixture()
	tracker := f.recorder.NewTracker()
	query := f.planner.PlanText(f.catalog, route.Environment{SearchPath: "public"},
		"DELETE FROM shipments WHERE id = $1")
	parameters := []route.Parameter{{Value: []byte("12345")}}
	b.ReportAllocs()
	for b.Loop() {
		tracker.RecordStatement(query.Statements[0], parameters)
		tracker.EndTransaction()
	}
}
