package source

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

const shardCount = 2

// Small ranges make columns without a foreign key match across shards.
const freightRows = `INSERT INTO carriers SELECT n, n FROM generate_series(1, 6) n;
	INSERT INTO accounts SELECT n, n % 3 FROM generate_series(1, 5) n;
	INSERT INTO shipments SELECT n, n / 2 + 1, nullif(8 - n, 3), nullif(n % 4, 0), n % 3 FROM generate_series(1, 7) n;
	INSERT INTO events SELECT n, id, n % 4, coalesce(account_id, 1) FROM generate_series(1, 9) n
		LEFT JOIN shipments ON id = n * 3 % 7;
	SELECT setval('shipments_id_seq', 100), setval('events_id_seq', 100);`

var freightColumns = map[string][]string{
	"accounts": {"id", "weight"}, "carriers": {"id", "weight"}, "events": {"id", "shipment_id", "account_id", "weight"},
	"shipments": {"id", "account_id", "code", "carrier_id", "weight"},
}

// generator writes statements whose result is a deterministic multiset.
type generator struct {
	*rand.Rand
	aliasCount int
}

func (g *generator) choose(options ...string) string { return options[g.IntN(len(options))] }

// chooseColumn prefers the columns that can confine a table.
func (g *generator) chooseColumn(columns []string) string {
	if column := g.choose(columns...); strings.HasSuffix(column, "id") {
		return column
	}
	return g.choose(columns...)
}

func (g *generator) newConstant() string {
	return fmt.Sprintf(g.choose("%d", "%d", "%d", "'0%d'::int", "%d.0", "(%d)::int2"), 1+g.IntN(6))
}

func (g *generator) newAlias() string {
	g.aliasCount++
	return fmt.Sprint("t", g.aliasCount)
}

func qualifyColumns(alias string, names []string) (columns []string) {
	for _, name := range names {
		columns = append(columns, alias+"."+name)
	}
	return columns
}

func (g *generator) newCondition(own, outer []string, depth int) string {
	column, visible := g.chooseColumn(own), slices.Concat(own, outer)
	if g.IntN(20) == 0 {
		_, column, _ = strings.Cut(column, ".")
	}
	choice := g.IntN(12 + 12*min(max(depth, 0), 1))
	switch {
	case choice < 5:
		return column + " = " + g.newConstant()
	case choice < 9:
		return column + " = " + g.chooseColumn(visible)
	case choice < 11:
		return fmt.Sprintf(g.choose("%s IN (%s, %s)", "%s = ANY (ARRAY[%s, %s])", "%s NOT IN (%s, %s)"),
			column, g.newConstant(), g.newConstant())
	case choice < 12:
		return column + g.choose(" IS NULL", " > 2", " IS NOT DISTINCT FROM 2")
	case choice < 18:
		return fmt.Sprintf(g.choose("(%s AND %s)", "(%s AND %s)", "(%s AND %s)", "(%s OR %s)", "(%s AND NOT %s)"),
			g.newCondition(own, outer, depth-1), g.newCondition(own, outer, depth-1))
	case choice < 21:
		return g.choose("", "", "NOT ") + "EXISTS (" + g.newQuery(1, visible, depth-1) + ")"
	}
	return column + g.choose(" IN (", " IN (", " NOT IN (", " = ALL (") + g.newQuery(1, visible, depth-1) + ")"
}

func (g *generator) newItem(outer []string, depth int) (text string, columns []string) {
	alias := g.newAlias()
	switch choice := g.IntN(7 + 5*min(max(depth, 0), 1)); {
	case choice < 6:
		table := g.choose("accounts", "shipments", "shipments", "events", "events", "carriers")
		return table + " " + alias, qualifyColumns(alias, freightColumns[table])
	case choice < 7:
		rows := fmt.Sprintf("(VALUES (%s::int), (%s::int)) ", g.newConstant(), g.newConstant())
		return rows + alias + " (id)", []string{alias + ".id"}
	case choice < 8:
		return "LATERAL (" + g.newQuery(2, outer, depth-1) + ") " + alias + " (id, account_id)",
			qualifyColumns(alias, []string{"id", "account_id"})
	}
	left, leftColumns := g.newItem(outer, depth-1)
	right, rightColumns := g.newItem(slices.Concat(outer, leftColumns), depth-1)
	condition := "ON " + g.newCondition(rightColumns, leftColumns, 1)
	if g.IntN(5) == 0 {
		condition = "USING (" + g.choose("id", "account_id") + ")"
	}
	join := g.choose("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
	return fmt.Sprintf("(%s %s %s %s)", left, join, right, condition), slices.Concat(leftColumns, rightColumns)
}

func (g *generator) newQuery(width int, outer []string, depth int) string {
	if depth >= 0 && g.IntN(6) == 0 {
		return fmt.Sprintf(g.choose("(%s) UNION ALL (%s)", "(%s) EXCEPT (%s)", "WITH accounts (id) AS (%s) %s"),
			g.newQuery(width, outer, depth-1), g.newQuery(width, outer, depth-1))
	}
	from, columns := g.newItem(outer, depth)
	var targets, positions []string
	for i := range width {
		targets, positions = append(targets, g.chooseColumn(columns)), append(positions, strconv.Itoa(i+1))
	}
	suffix := g.choose("", "", "", " ORDER BY "+strings.Join(positions, ", ")+" LIMIT 1")
	if g.IntN(5) == 0 {
		targets = slices.Repeat([]string{"count(*)"}, width)
	}
	condition := g.newCondition(columns, outer, depth)
	if len(outer) > 0 && g.IntN(2) == 0 {
		condition += fmt.Sprintf(" AND %s = %s", g.chooseColumn(columns), g.chooseColumn(outer))
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s%s", strings.Join(targets, ", "), from, condition, suffix)
}

func (g *generator) newStatement() string {
	table, depth := g.choose("shipments", "events"), 1+g.IntN(2)
	own := qualifyColumns("t", freightColumns[table])
	from, columns := g.newItem(nil, 0)
	switch g.IntN(10) {
	case 0:
		return fmt.Sprintf("UPDATE %s t SET weight = 9 WHERE %s RETURNING id", table, g.newCondition(own, nil, depth))
	case 1:
		return fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s RETURNING t.id", table, from,
			g.newCondition(slices.Concat(own, columns), nil, depth))
	case 2:
		return "INSERT INTO shipments (account_id) " + g.newQuery(1, nil, depth) + " RETURNING account_id"
	case 3:
		return fmt.Sprintf("MERGE INTO %s t USING %s ON %s WHEN %s THEN DELETE RETURNING t.id", table, from,
			g.newCondition(own, columns, depth), g.choose("MATCHED", "MATCHED", "NOT MATCHED BY SOURCE"))
	}
	return g.newQuery(3, nil, depth)
}

// runAndRollBack returns the sorted rows.
func (f *fixture) runAndRollBack(text string) (lines []string, err error) {
	results, err := f.connection.PgConn().Exec(f.Context(), "BEGIN;"+text).ReadAll()
	must(f.connection.Exec(f.Context(), "ROLLBACK"))
	if err != nil {
		return nil, err
	}
	for _, row := range results[1].Rows {
		lines = append(lines, fmt.Sprintf("%s", row))
	}
	slices.Sort(lines)
	return lines, nil
}

// listShards returns the shards that a plan allows, with the key modulo shardCount as the hash.
func (f *fixture) listShards(statement route.Statement) []int {
	var target route.Target
	check(statement.Resolve(nil, &target))
	for _, lookup := range target.Lookups {
		target.Keys = append(target.Keys, must(f.source.SampleKeys(lookup))...)
	}
	shards := []int{0, 1}
	for _, key := range target.Keys {
		shards = slices.DeleteFunc(shards, func(shard int) bool { return shard != must(strconv.Atoi(key))%shardCount })
	}
	return shards
}

func TestRoutedStatementsGiveTheUnsplitAnswer(t *testing.T) {
	t.Parallel()
	script := freightTables + freightRows
	for shard := range shardCount {
		script += fmt.Sprintf(`CREATE SCHEMA shard_%[1]d; SET search_path = shard_%[1]d; %[2]s
			INSERT INTO carriers TABLE public.carriers; SELECT setval('shipments_id_seq', 100);
			INSERT INTO accounts SELECT * FROM public.accounts WHERE id %% 2 = %[1]d;
			INSERT INTO shipments SELECT * FROM public.shipments WHERE account_id %% 2 = %[1]d;
			INSERT INTO events SELECT * FROM public.events WHERE account_id %% 2 = %[1]d;`, shard, freightTables)
	}
	f := newFixture(t, freightGroup, script+"RESET search_path; ANALYZE")
	const expectedCount, maxSeed = 2000, 200_000
	comparedCount := 0
	for seed := uint64(0); comparedCount < expectedCount && !t.Failed(); seed++ {
		if seed > maxSeed {
			t.Fatalf("only %d of %d statements were routed, expected %d", comparedCount, maxSeed, expectedCount)
		}
		text := (&generator{Rand: rand.New(rand.NewPCG(seed, 0))}).newStatement()
		statement := f.plan(text)
		if statement.Kind != route.Keyed && statement.Kind != route.Lookup {
			continue
		}
		expected, err := f.runAndRollBack(text)
		if err != nil {
			continue // It has an ambiguous name, or violates a constraint.
		}
		for _, shard := range f.listShards(statement) {
			actual, err := f.runAndRollBack(string(statement.AppendText(nil, fmt.Sprint("shard_", shard))))
			if err != nil || !slices.Equal(actual, expected) {
				t.Errorf("seed %d: %s\nshard %d gives %v (%v), expected %v", seed, text, shard, actual, err, expected)
			}
			comparedCount += min(len(expected), 1)
		}
	}
}

func TestKeysHaveTheServersText(t *testing.T) {
	t.Parallel()
	const uuid = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
	f := newFixture(t, route.Group{Schema: "public", ShardKeys: map[string]string{"keyed": "key"}},
		"SET TIME ZONE UTC; CREATE TYPE region AS ENUM ('North ', 'south'); CREATE DOMAIN account AS int; CREATE TABLE keyed ()")
	for columnType, test := range map[string]struct{ texts, parameterTypes []string }{
		"bigint": {
			[]string{"007", " -32768 ", "+0", "0x1F", "0o17", "1_000"}, []string{"int2", "int4", "numeric", "float8"},
		},
		"account":       {[]string{"-07"}, []string{"int8"}},
		"text":          {[]string{"", " a,\"{b}\\ ", "NULL", "é'"}, []string{"varchar"}},
		"char(4)":       {[]string{" a ", "abcd"}, []string{"text"}},
		"uuid":          {[]string{uuid, "{" + uuid + "}", strings.ReplaceAll(uuid, "-", "")}, nil},
		"numeric(9, 2)": {[]string{"1", "-0.50", "12e3", ".1", "-0"}, nil},
		"region":        {[]string{"North "}, nil},
		"boolean":       {[]string{"T", " no", "on", "0"}, nil},
		"date":          {[]string{"2026-02-03", "2026-02-03 +01", "2026-02-03T23:30:00.000-05:00"}, nil},
		"timestamp(3)":  {[]string{"2026-02-03", "2026-02-03 04:05", "2026-02-03T23:30:10.120-05:00", "infinity"}, nil},
		"timestamptz":   {[]string{"2026-02-03 04:05:00.000001Z", "2026-02-03T23:30:10-0530", "0900-01-01 00:00+01"}, nil},
		"cidr":          {[]string{"10.1.0.0/16", "10.2.3.4", "::1", "2001:DB8:0:0:1:0:0:0/80", "::ffff:1.2.3.0/120"}, nil},
		"macaddr":       {[]string{"08002B010203", "08-00-2b-01-02-03", "0800.2b01.0203"}, nil},
		"macaddr8":      {[]string{"08002B010203", "08:00:2b:01:02:03:04:05"}, nil},
	} {
		f.changeSchema("DROP TABLE keyed; CREATE TABLE keyed (key " + columnType + ")")
		for _, text := range test.texts {
			literal := "'" + strings.ReplaceAll(text, "'", "''") + "'"
			key := literal + "::" + columnType
			expected := string(f.selectParameter(key+"::text", false).Value)
			if strings.HasPrefix(columnType, "timestamp") && text != "infinity" {
				expected = strings.Replace(strings.TrimSuffix(expected, "+00"), " ", "T", 1) + "Z"
			}
			f.expectKey("= "+literal, route.Parameter{}, expected)
			f.expectKey("= $1", route.Parameter{Value: []byte(text)}, expected)
			for _, parameterType := range append(test.parameterTypes, columnType) {
				for _, isBinary := range []bool{false, true} {
					f.expectKey("= $1", f.selectParameter(key+"::"+parameterType, isBinary), expected)
					array := fmt.Sprintf("ARRAY[[%s], [NULL]]::%s[]", key, parameterType)
					f.expectKey("= ANY ($1)", f.selectParameter(array, isBinary), expected)
				}
			}
		}
	}
}

// selectParameter returns the value of an expression as the server encodes it.
func (f *fixture) selectParameter(expression string, isBinary bool) route.Parameter {
	formats := []int16{pgx.TextFormatCode}
	if isBinary {
		formats[0] = pgx.BinaryFormatCode
	}
	result := f.connection.PgConn().ExecParams(f.Context(), "SELECT "+expression, nil, nil, nil, formats).Read()
	check(result.Err)
	typeOID := result.FieldDescriptions[0].DataTypeOID
	return route.Parameter{Value: result.Rows[0][0], IsBinary: isBinary, TypeOID: typeOID}
}

func (f *fixture) expectKey(comparison string, parameter route.Parameter, expected string) {
	f.Helper()
	var target route.Target
	err := f.plan("SELECT FROM keyed WHERE key "+comparison).Resolve([]route.Parameter{parameter}, &target)
	if err != nil || !slices.Equal(target.Keys, []string{expected}) {
		f.Errorf("key %s with %+v: got %q (%v), expected %q", comparison, parameter, target.Keys, err, expected)
	}
}
