package route

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

var (
	updatesGolden   = flag.Bool("update", false, "rewrite the expected results in testdata/plans.txt")
	testEnvironment = Environment{SearchPath: `"$user", public`, User: "application"}
)

var testTypes = map[string]Column{
	"int8": {Type: IntegerType, TypeOID: pgtype.Int8OID}, "text": {Type: TextType, TypeOID: pgtype.TextOID},
	"uuid": {Type: UUIDType, TypeOID: pgtype.UUIDOID}, "timestamptz": {TypeOID: pgtype.TimestamptzOID},
}

// newTestTable takes columns of the form NAME TYPE [null] [default].
func newTestTable(name, shardKey, columns string, uniqueKeys ...string) *Table {
	table := &Table{Name: name, ShardKey: shardKey}
	for definition := range strings.SplitSeq(columns, ",") {
		words := strings.Fields(definition)
		column := testTypes[words[1]]
		column.Name, column.TypeName = words[0], words[1]
		column.IsNotNull = !strings.Contains(definition, "null")
		column.HasDefault = strings.Contains(definition, "default")
		column.IsGenerated = column.HasDefault
		table.Columns = append(table.Columns, &column)
	}
	for _, key := range uniqueKeys {
		table.UniqueKeys = append(table.UniqueKeys, UniqueKey{name + "_key", strings.Fields(key)})
	}
	return table
}

func newTestCatalog() *Catalog {
	accounts := newTestTable("accounts", "id", "id int8 default, name text", "id", "name")
	shipments := newTestTable("shipments", "account_id",
		"id int8 default, account_id int8, code text, token uuid, carrier_id int8, weight int8, day timestamptz",
		"id", "code", "token", "carrier_id day")
	shipments.ForeignKeys = []ForeignKey{{[]string{"account_id"}, "accounts", []string{"id"}}}
	events := newTestTable("events", "account_id",
		"id int8 default, shipment_id int8, kind text, account_id int8", "id")
	events.KeySourceColumns = []string{"shipment_id"}
	comments := newTestTable("comments", "account_id", "id int8 default, shipment_id int8 null, account_id int8", "id")
	for _, child := range []*Table{events, comments} {
		child.ForeignKeys = []ForeignKey{{[]string{"shipment_id"}, "shipments", []string{"id"}}}
	}
	tables := []*Table{accounts, shipments, events, comments, newTestTable("carriers", "", "id int8, name text", "id")}
	objects := []Object{
		{Relation, "public", "users", false}, {Relation, "public", "heavy", false},
		{Relation, "old", "shipments", false},
		{Relation, "public", "shipments_id_seq", true}, {Relation, "public", "users_id_seq", false},
		{Relation, "public", "by_weight", true}, {Relation, systemSchema, "pg_class", false},
		{Function, "public", "count_all", false}, {Function, "public", "archive", false},
		{Type, systemSchema, "regclass", false},
	}
	for _, table := range tables {
		objects = append(objects, Object{Relation, "public", table.Name, true},
			Object{Type, "public", table.Name, true})
	}
	for name := range strings.FieldsSeq(`count max now lower unnest nextval pg_advisory_xact_lock pg_notify set_config
		json_agg jsonb_build_object query_to_xml json_populate_record row_number
		currval lastval pg_get_serial_sequence generate_series gen_random_uuid`) {
		objects = append(objects, Object{Function, systemSchema, name, false})
	}
	return NewCatalog("public", tables, objects, []Code{
		{"heavy", OnRead, "FROM shipments", false}, {"count_all", OnCall, "SELECT count(*) FROM heavy", true},
		{"archive", OnCall, "BEGIN DELETE FROM ONLY public.events; END", false},
	})
}

// testParameters gives $N the value N, and $9 an array.
var testParameters = func() (parameters []Parameter) {
	for number := 1; number <= 8; number++ {
		parameters = append(parameters, Parameter{Value: fmt.Append(nil, number)})
	}
	return append(parameters, Parameter{Value: []byte("{7, 8}")})
}()

var flagNames = []struct {
	flag Flags
	name string
}{
	{WritesShard, "writes"}, {LocksShard, "locks"}, {WritesSource, "writes-source"},
	{WritesReference, "writes-reference"},
	{GeneratesKey, "generates-key"}, {AssignsKey, "assigns-key"}, {UsesSequence, "sequence"}, {Notifies, "notifies"},
	{UsesAdvisoryLock, "advisory-lock"}, {CallsSetConfig, "set-config"}, {DeclaresCursor, "cursor"}, {IsLocal, "local"},
	{Chains, "chains"}, {AcceptsNamedKey, "accepts-named-key"}, {ReadsSystemColumn, "system-column"},
	{ReturnsStartTime, "returns-start-time"},
}

func describeStatement(statement Statement, parameters []Parameter) string {
	parts := []string{statement.Kind.String()}
	for _, entry := range flagNames {
		if statement.Has(entry.flag) {
			parts = append(parts, entry.name)
		}
	}
	target := Target{Evaluate: func(function, argument string) (string, error) { return function + " of " + argument, nil }}
	if statement.Resolve(parameters, &target) != nil {
		parts = append(parts, "unknown value")
	}
	if len(target.Keys) > 0 {
		parts = append(parts, fmt.Sprint("keys ", target.Keys))
	}
	for _, lookup := range target.Lookups {
		for i, column := range lookup.Columns {
			parts = append(parts, fmt.Sprintf("%s.%s %v", lookup.Table.Name, column.Name, lookup.Values[i]))
		}
		if lookup.IsDirect {
			parts = append(parts, "direct")
		}
	}
	for _, written := range target.WrittenValues {
		parts = append(parts, fmt.Sprint("written ", written.Values))
	}
	for _, table := range statement.SequenceTables {
		parts = append(parts, "last row of "+table.Name)
	}
	if len(target.AssignedKeys) > 0 {
		parts = append(parts, fmt.Sprint("assigned ", target.AssignedKeys))
	}
	if statement.Control != 0 || statement.Isolation != 0 {
		parts = append(parts, fmt.Sprint("control ", statement.Control, " isolation ", statement.Isolation))
	}
	if statement.Name != "" {
		parts = append(parts, "name "+statement.Name)
	}
	if text, hasValue := statement.GetSettingValue(); hasValue {
		parts = append(parts, "value "+text)
	}
	if statement.Refusal != nil {
		parts = append(parts, statement.Refusal.Reason)
	}
	return strings.Join(parts, ", ")
}

const goldenPath, resultPrefix = "testdata/plans.txt", "  => "

func readGolden(t testing.TB) []string {
	content, err := os.ReadFile(goldenPath)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSuffix(string(content), "\n"), "\n")
}

func isStatementLine(line string) bool {
	return line != "" && line[0] != '#' && !strings.HasPrefix(line, resultPrefix)
}

func TestPlansMatchGoldenFile(t *testing.T) {
	catalog, planner := newTestCatalog(), NewPlanner(1<<24)
	var updated []string
	lines := append(readGolden(t), "")
	for i, line := range lines {
		if !strings.HasPrefix(line, resultPrefix) {
			updated = append(updated, line)
		}
		if !isStatementLine(line) {
			continue
		}
		var results []string
		for _, statement := range planner.PlanText(catalog, testEnvironment, line).Statements {
			results = append(results, describeStatement(statement, testParameters))
		}
		result := resultPrefix + strings.Join(results, "; ")
		if updated = append(updated, result); result != lines[i+1] && !*updatesGolden {
			t.Errorf("%s\ngot      %s\nexpected %s", line, result, lines[i+1])
		}
	}
	if *updatesGolden {
		if err := os.WriteFile(goldenPath, []byte(strings.Join(updated, "\n")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func planText(text string) *Query {
	return NewPlanner(0).PlanText(newTestCatalog(), testEnvironment, text)
}

func TestTextIsQualifiedWithTheShardSchema(t *testing.T) {
	catalog, planner := newTestCatalog(), NewPlanner(1<<24)
	// The second text of each shape comes from the cache, and has holes of other lengths.
	for _, hole := range []string{"'a'", "$x$ shipments ' $x$"} {
		for text, expected := range map[string]string{
			`SELECT HOLE, shipments.id FROM shipments JOIN "public" . "events" ON HOLE FOR UPDATE OF shipments`: `` +
				`SELECT HOLE, shipments.id FROM "s"."shipments" JOIN "s"."events" ON HOLE FOR UPDATE OF shipments`,
			`SELECT public.shipments.id, HOLE FROM public/**/.Shipments,comments; TABLE carriers;`: `SELECT ` +
				`"s"."shipments".id, HOLE FROM "s"."shipments","s"."comments"; TABLE "s"."carriers";`,
			`WITH events AS (TABLE events) SELECT HOLE events FROM events, old.shipments`: `WITH events AS ` +
				`(TABLE "s"."events") SELECT HOLE events FROM events, old.shipments`,
			`INSERT INTO shipments(code,id) VALUES (HOLE,nextval('public.shipments_id_seq'))`: `INSERT INTO ` +
				`"s"."shipments"(code,id) VALUES (HOLE,nextval('"s"."shipments_id_seq"'))`,
			`PREPARE p AS SELECT HOLE::events FROM ONLY events`: `PREPARE p AS ` +
				`SELECT HOLE::"s"."events" FROM ONLY "s"."events"`,
		} {
			query := planner.PlanText(catalog, testEnvironment, strings.ReplaceAll(text, "HOLE", hole))
			if actual := string(query.AppendText(nil, "s")); actual != strings.ReplaceAll(expected, "HOLE", hole) {
				t.Errorf("got %s, expected %s", actual, expected)
			}
		}
	}
}

func TestTextIsDividedIntoStatements(t *testing.T) {
	expected := []string{
		"SELECT ';', 1", "CREATE RULE r AS ON INSERT TO users DO (SELECT 1; SELECT 2)",
		"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END", "END",
	}
	statements := planText(strings.Join(expected, "; /* ; */ ; -- ;\n")).Statements
	for i, text := range expected {
		if len(statements) != len(expected) || statements[i].GetText() != text {
			t.Fatalf("statement %d of %d is %q, expected %q", i, len(statements), statements[i].GetText(), text)
		}
	}
}

func TestShapeHasNoValues(t *testing.T) {
	for expected, texts := range map[string][]string{
		"SELECT f(?) FROM events WHERE id IN (?) AND kind IS NULL": {
			"SELECT f('secret') FROM events /* secret */ WHERE id IN (1) AND kind IS NULL",
			"SELECT f($1)\n FROM events WHERE id IN ( $2,$3, 4 ) AND kind IS NULL",
		},
		"INSERT INTO events (id, kind) VALUES (?::int, ?) RETURNING id": {
			"INSERT INTO events (id, kind) VALUES (1::int, E'a') RETURNING id",
			"INSERT INTO events (id, kind) VALUES (1::int, $$a$$), (2::int, NULL), (3::int, true) RETURNING id",
		},
		"UPDATE events SET kind = CASE WHEN id = ? THEN ? END": {
			"UPDATE events SET kind = CASE WHEN id = 1 THEN 'a' WHEN id = 2 THEN 'b' END",
		},
		"SAVEPOINT ?": {`SAVEPOINT "s1_x1"`, "SAVEPOINT s2"},
	} {
		for _, text := range texts {
			plan := planText(text).Statements[0]
			if plan.Shape != expected || plan.Fingerprint != planText(texts[0]).Statements[0].Fingerprint {
				t.Errorf("got %s, expected %s", plan.Shape, expected)
			}
		}
	}
}

func TestEnvironmentChangesThePlan(t *testing.T) {
	catalog, planner := newTestCatalog(), NewPlanner(1<<24)
	for _, test := range []struct {
		environment    Environment
		code, expected string
	}{
		{Environment{SearchPath: "PUBLIC , old"}, `'a\\b'`, `shard by lookup, shipments.code [a\\b], direct`},
		{Environment{SearchPath: "public", HasBackslashEscapes: true}, `'a\'b'`,
			`shard by lookup, shipments.code [a'b], direct`},
		{Environment{SearchPath: "public", HasOtherEncoding: true}, "'\xe9'", "shard by lookup, unknown value"},
		{Environment{SearchPath: "public"}, "'a' -- ' \n 'b'", "shard by lookup, shipments.code [ab], direct"},
		{Environment{SearchPath: `"$user"`, User: "public"}, "", "shard by lookup, shipments.code [a], direct"},
		{Environment{SearchPath: `"$user"`, User: "old"}, "", "source"},
		{Environment{SearchPath: "old, public"}, "", "read across shards"},
		{Environment{SearchPath: ""}, "", "read across shards"},
	} {
		text := "SELECT FROM shipments WHERE code = " + cmp.Or(test.code, "'a'")
		query := planner.PlanText(catalog, test.environment, text)
		if actual := describeStatement(query.Statements[0], nil); actual != test.expected {
			t.Errorf("%+v: got %s, expected %s", test.environment, actual, test.expected)
		}
	}
}

func TestExecuteGivesParametersToPrepare(t *testing.T) {
	prepared := planText("PREPARE p (int, int) AS DELETE FROM shipments WHERE weight = $1 AND account_id = $2")
	for text, expected := range map[string]string{
		"EXECUTE p (now(), '007')": "shard by key, writes, keys [7]",
		"EXECUTE p (1, $3)":        "shard by key, writes, keys [3]",
		"EXECUTE p (1, 1 + 1)":     "shard by key, writes, unknown value",
	} {
		arguments, _ := planText(text).Statements[0].GetArguments(testParameters)
		if actual := describeStatement(prepared.Statements[0].GetPrepared(), arguments); actual != expected {
			t.Errorf("%s: got %s, expected %s", text, actual, expected)
		}
	}
}

func TestBinaryParameterWithoutTypeNeedsOneFromItsUse(t *testing.T) {
	// As an int4 this is 825373492. In a VALUES list it is text.
	parameters := []Parameter{{Value: []byte("1234"), IsBinary: true}}
	for comparison, expected := range map[string]string{
		"$1":             "shard by key, keys [825373492]",
		"$1::text::int8": "shard by key, keys [1234]",
		"(SELECT k::int8 FROM (VALUES ($1)) v (k))": "shard by key, unknown value",
	} {
		statement := planText("SELECT FROM shipments WHERE account_id = " + comparison).Statements[0]
		if actual := describeStatement(statement, parameters); actual != expected {
			t.Errorf("%s: got %s, expected %s", comparison, actual, expected)
		}
	}
}

func TestCommentNamesKey(t *testing.T) {
	for text, expected := range map[string]string{
		"/* app='a',tablesplit.shard_key='042' */ TABLE shipments": "42",
		"TABLE shipments -- tablesplit.shard_key: 7":               "7",
		"SELECT '/* tablesplit.shard_key=7 */'":                    "",
	} {
		if key, isNamed := planText(text).NamedKey(); key != expected || isNamed != (expected != "") {
			t.Errorf("%s: got %q, expected %q", text, key, expected)
		}
	}
}

func TestLargeStatementsArePlannedOrRefused(t *testing.T) {
	const prefix = "DELETE FROM shipments WHERE account_id "
	doubling := "WITH c0 AS (VALUES (1))"
	for level := range 60 {
		doubling += fmt.Sprintf(", c%d AS (TABLE c%d UNION TABLE c%[2]d)", level+1, level)
	}
	for _, test := range []struct {
		text     string
		expected Kind
	}{
		{prefix + "IN (1" + strings.Repeat(",1", 100_000) + ")", Keyed},
		{prefix + "= 1" + strings.Repeat(" OR account_id = 1", 50_000), Keyed},
		{"INSERT INTO events (shipment_id, kind) VALUES (1, 'a')" + strings.Repeat(", (1, 'a')", 20_000), Lookup},
		{prefix + "= 1" + strings.Repeat("+1", 100_000), Refused},
		{prefix + "= " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000), Refused},
		{prefix + "IN (1" + strings.Repeat(",1", maxLexemeCount/2) + ")", Refused},
		{doubling + prefix + "IN (TABLE c60)", Refused},
		{prefix + "IN (SELECT a" + strings.Repeat(",a", 50_000) + " FROM (SELECT b" +
			strings.Repeat(",b", 50_000) + "))", Refused},
		{"SELECT 1" + strings.Repeat("+1", 100_000), Source},
	} {
		if plan := planText(test.text).Statements[0]; plan.Kind != test.expected || len(plan.Shape) > maxShapeBytes+3 {
			t.Errorf("%.80s: got %s with a shape of %d bytes, expected %s",
				test.text, plan.Kind, len(plan.Shape), test.expected)
		}
	}
}

func TestCacheSharesPlansWithinItsLimit(t *testing.T) {
	const maxBytes = 1 << 18
	catalog, planner := newTestCatalog(), NewPlanner(maxBytes)
	getPlan := func(text string) *Plan { return planner.PlanText(catalog, testEnvironment, text).Statements[0].Plan }
	first := getPlan("SELECT 1, 'a' /* 1 */")
	for i := range 5000 {
		getPlan(fmt.Sprint("SAVEPOINT s", i))
		if getPlan(fmt.Sprintf("SELECT %d, '%[1]d' /* %[1]d */", i)) != first {
			t.Fatalf("the shape was planned again after %d others", i)
		}
	}
	size := 0
	for i := range cachePartitionCount {
		partition := &planner.cache.Load().partitions[i]
		size += (len(partition.current) + len(partition.previous)) * first.getSize()
	}
	if size > maxBytes {
		t.Errorf("the cache holds %d bytes, expected at most %d", size, maxBytes)
	}
}

// FuzzPlanText checks that a plan from the cache equals a new one, whichever text of its shape filled the cache.
func FuzzPlanText(f *testing.F) {
	for _, line := range readGolden(f) {
		if isStatementLine(line) {
			f.Add(line, []byte("{1,\"2\"}"), false)
		}
	}
	catalog, cached, uncached := newTestCatalog(), NewPlanner(1<<24), NewPlanner(0)
	f.Fuzz(func(t *testing.T, text string, parameter []byte, isBinary bool) {
		parameters := append([]Parameter{{Value: parameter, IsBinary: isBinary}}, testParameters[1:]...)
		describe := func(planner *Planner) (description string) {
			query := planner.PlanText(catalog, testEnvironment, text)
			for _, statement := range query.Statements {
				description += describeStatement(statement, parameters) + statement.GetText() + statement.Shape
			}
			key, _ := query.NamedKey()
			return description + key + string(query.AppendText(nil, "s"))
		}
		cached.PlanText(catalog, testEnvironment, strings.ReplaceAll(text, "1", "234"))
		if actual, expected := describe(cached), describe(uncached); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	})
}

func BenchmarkPlanText(b *testing.B) {
	const text = `UPDATE "shipments" SET "account_id" = 4211, "code" = 'TRK-00412', "carrier_id" = 7, "weight" = 1250,
		"day" = '2026-01-02T03:04:05+00:00'::timestamptz WHERE ("shipments"."id" = 90210 AND "shipments"."weight" > 0
		AND "shipments"."account_id" = 4211) RETURNING "shipments"."id", "shipments"."code"`
	catalog := newTestCatalog()
	for name, maxBytes := range map[string]int{"cached": 1 << 24, "uncached": 0} {
		b.Run(name, func(b *testing.B) {
			planner, target := NewPlanner(maxBytes), &Target{}
			b.ReportAllocs()
			for b.Loop() {
				query := planner.PlanText(catalog, testEnvironment, text)
				if err := query.Statements[0].Resolve(nil, target); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
