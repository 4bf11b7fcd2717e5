package generated

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// chooser picks the forms of one seed, and records their names, such as "key=uuid".
type chooser struct {
	*rand.Rand
	names []string
}

// form is an alternative with a fragment of SQL.
type form struct{ name, sql string }

func (f form) getName() string { return f.name }

func chooseForm[F interface{ getName() string }](c *chooser, kind string, forms ...F) F {
	filter := func(pattern string, matches bool) []F {
		expression := regexp.MustCompile(pattern)
		return slices.DeleteFunc(slices.Clone(forms), func(f F) bool {
			return expression.MatchString(kind+"="+f.getName()) != matches
		})
	}
	forms = filter(*excludedForms, false)
	if required := filter(*requiredForms, true); len(required) > 0 {
		forms = required
	}
	chosen := pickElement(c.Rand, forms)
	c.names = append(c.names, kind+"="+chosen.getName())
	return chosen
}

func (c *chooser) chooseName(kind string, names ...string) string {
	forms := make([]form, len(names))
	for i, name := range names {
		forms[i].name = name
	}
	return chooseForm(c, kind, forms...).name
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func quoteName(name string) string { return pgx.Identifier{name}.Sanitize() }

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// table is a generated definition. Every table has these columns, in any order among the generated ones:
//
//	account   the shard key
//	id        the rest of the primary key, with the optional columns part and period; all are functions of number
//	number    an integer that no other row has, by which transactions find the row
//	code      NULL, or an integer that no other row has, which the generated constraints enforce
//	revision  rises with each update
//	document  a value that is often stored out of line
type table struct {
	name     string
	shardKey keyType
	// keyColumns are those that the application assigns.
	keyColumns   []keyColumn
	valueColumns []valueColumn
	// documentExpression converts the text # to the type of document.
	documentExpression string
	// hasUniqueCodes means that a constraint forbids one code in two accounts.
	hasUniqueCodes bool
	// hasImmediateConstraint means that one statement cannot exchange codes.
	hasImmediateConstraint bool
	hasDeferrableKey       bool
	// partitioning is the name of one of partitionings.
	partitioning string
	statements   []string
}

type keyColumn struct {
	name string
	keyType
}

type valueColumn struct {
	quotedName string
	valueType
}

// columnNames include keywords, and the aliases that generated SQL is likely to use.
var columnNames = []string{
	"key", "value", "given", "stored", "found", "shard", "position", "order", "Mixed Case", `quo"te`, "it's", "größe",
	"{meta}", "100%s", "$1", "a.b", "n", "new", `back\slash`, "$body$",
}

var codeConstraints = []form{
	{"none", ""},
	{"unique", "ALTER TABLE @ ADD UNIQUE (code)"},
	{"unique per account", "ALTER TABLE @ ADD UNIQUE (account, code) INCLUDE (revision)"},
	{"deferrable unique", "ALTER TABLE @ ADD UNIQUE (code) DEFERRABLE"},
	{"deferrable unique per account", "ALTER TABLE @ ADD UNIQUE (code, account) INITIALLY DEFERRED"},
	{"partial expression", `CREATE UNIQUE INDEX ON @ (lower('É' || code::text) DESC) WHERE code >= 0`},
	{"nulls not distinct", "CREATE UNIQUE INDEX ON @ (code, (CASE WHEN code IS NULL THEN number END)) NULLS NOT DISTINCT"},
	{"exclusion", "ALTER TABLE @ ADD EXCLUDE USING gist (int4range(code, code + 1) WITH &&) WHERE (code IS NOT NULL)"},
	{"deferrable exclusion", "ALTER TABLE @ ADD EXCLUDE USING gist (code WITH =) INITIALLY DEFERRED"},
}

var generatedColumns = []form{
	{"none", ""},
	{"stored", "derived bigint GENERATED ALWAYS AS (code::bigint * revision) STORED"},
	{"stored with collation", "derived text GENERATED ALWAYS AS (lower('ÉMILE' || revision::text)) STORED"},
	{"stored from document", "derived text GENERATED ALWAYS AS (reverse(document::text)) STORED"},
	{"virtual", "derived bigint GENERATED ALWAYS AS (number::bigint * revision) VIRTUAL NOT NULL CHECK (derived >= 0)"},
	{"identity", "derived bigint GENERATED ALWAYS AS IDENTITY"},
	{"serial", "derived serial"},
	{"volatile default", "derived uuid NOT NULL DEFAULT gen_random_uuid()"},
}

var documentTypes = []keyType{
	{"text", "#"}, {"text STORAGE EXTERNAL", "#"}, {"text STORAGE MAIN", "#"}, {"jsonb", "jsonb_build_array(#)"},
	{"varchar(8)", "left(#, 8)"},
}

var additions = []form{
	{"none", ""},
	{"check", "ALTER TABLE @ ADD CHECK (revision >= 0 AND number BETWEEN 0 AND 1000000)"},
	{"unvalidated check", "ALTER TABLE @ ADD CHECK (revision >= 0) NOT VALID"},
	{"indexes", "CREATE INDEX ON @ (account, revision); CREATE INDEX ON @ USING hash (code)"},
	{"full replica identity", "ALTER TABLE @ REPLICA IDENTITY FULL"},
	{"no replica identity", "ALTER TABLE @ REPLICA IDENTITY NOTHING"},
	{"added column", "ALTER TABLE @ ADD added text NOT NULL DEFAULT 'not in the old rows'"},
	{"trigger", `ALTER TABLE @ ADD updated_at timestamptz;
		CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql
			AS 'BEGIN NEW.updated_at := clock_timestamp(); RETURN NEW; END';
		CREATE TRIGGER set_updated_at BEFORE INSERT OR UPDATE ON @ FOR EACH ROW EXECUTE FUNCTION set_updated_at()`},
}

// generateTable returns a table, and the statements that alter it once it has rows.
func generateTable(c *chooser) (t *table, alterations []string) {
	t = &table{name: c.chooseName("table", "shipments", "Order", "line items", "given")}
	t.shardKey = chooseForm(c, "shard key", shardKeyTypes...)
	document := chooseForm(c, "document", documentTypes...)
	t.documentExpression = document.expression
	partitioning := chooseForm(c, "partitions", partitionings...)
	t.partitioning = partitioning.name
	keyDefinitions, primaryKey := t.generateKey(c)
	definitions := append(keyDefinitions, "account "+t.shardKey.name+" NOT NULL", "number int NOT NULL", "code int",
		"revision int NOT NULL DEFAULT 0", "document "+document.name, "dropped int")
	for _, index := range c.Perm(len(columnNames))[:3+c.IntN(8)] {
		column := valueColumn{quoteName(columnNames[index]), chooseForm(c, "type", valueTypes...)}
		t.valueColumns = append(t.valueColumns, column)
		definitions = append(definitions, column.buildColumn(column.quotedName))
	}
	// PostgreSQL publishes a table with a virtual column only if an immediate unique index has its whole key.
	generated := chooseForm(c, "generated", slices.DeleteFunc(slices.Clone(generatedColumns), func(f form) bool {
		return f.name == "virtual" && (t.hasDeferrableKey || !strings.Contains(primaryKey, "account"))
	})...)
	if generated.sql != "" {
		definitions = append(definitions, generated.sql)
	}
	c.Shuffle(len(definitions), func(i, j int) { definitions[i], definitions[j] = definitions[j], definitions[i] })
	constraint := chooseForm(c, "constraint", codeConstraints...)
	t.hasUniqueCodes = constraint.sql != "" && !strings.HasSuffix(constraint.name, "per account")
	t.hasImmediateConstraint = constraint.sql != "" && !strings.HasPrefix(constraint.name, "deferrable")
	if t.partitioning != "none" {
		// A constraint without the partition key can be only on a partition.
		t.hasUniqueCodes, constraint.sql = false, strings.ReplaceAll(constraint.sql, "@", "first_partition")
	}
	t.statements = []string{
		"CREATE TABLE @ (\n  " + strings.Join(append(definitions, primaryKey), ",\n  ") + ") " + partitioning.sql,
		constraint.sql,
	}
	t.addTypeDefinitions()
	return t, []string{"ALTER TABLE @ DROP dropped", chooseForm(c, "addition", additions...).sql}
}

// generateKey returns the definitions of the key's columns other than account, and of the primary key.
func (t *table) generateKey(c *chooser) (definitions []string, primaryKey string) {
	names := []string{"id"}
	source := chooseForm(c, "id", form{"assigned", ""}, form{"assigned", ""}, form{"assigned", ""},
		form{"identity", "id bigint GENERATED ALWAYS AS IDENTITY"}, form{"serial", "id bigserial"},
		form{"identity past a billion", "id int GENERATED BY DEFAULT AS IDENTITY (START 1500000000)"})
	if source.sql == "" {
		t.keyColumns = append(t.keyColumns, keyColumn{"id", chooseForm(c, "key", distinctKeyTypes...)})
	} else {
		definitions = append(definitions, source.sql)
	}
	if c.IntN(3) == 0 {
		t.keyColumns = append(t.keyColumns, keyColumn{"part", chooseForm(c, "key", repeatingKeyTypes...)})
		names = append(names, "part")
	}
	if t.partitioning != "none" {
		t.keyColumns = append(t.keyColumns, periodColumn)
		names = append(names, periodColumn.name)
	}
	for _, column := range t.keyColumns {
		definitions = append(definitions, column.name+" "+column.keyType.name)
	}
	if c.chooseName("shard key in primary key", "yes", "no") == "yes" {
		names = append(names, "account")
	}
	c.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	timing := chooseForm(c, "primary key", form{"immediate", ""}, form{"immediate", ""}, form{"deferrable", "DEFERRABLE"})
	t.hasDeferrableKey = timing.sql != ""
	return definitions, fmt.Sprintf("PRIMARY KEY (%s) %s", strings.Join(names, ", "), timing.sql)
}

func (t *table) addTypeDefinitions() {
	for _, definition := range slices.Backward(typeDefinitions) {
		if strings.Contains(strings.Join(t.statements, " "), definition.name) {
			t.statements = slices.Insert(t.statements, 0, definition.statement)
		}
	}
}

// expandName replaces " @" with the table's name.
func (t *table) expandName(statement string) string {
	return strings.ReplaceAll(statement, " @", " "+quoteName(t.name))
}

func (v valueType) generateValue(random *rand.Rand) string {
	if random.IntN(5) == 0 {
		return "NULL"
	}
	return quoteLiteral(pickElement(random, v.literals))
}

// generateDocument returns a value that is null, short, compressed, or too large for the row even when compressed.
func (t *table) generateDocument(random *rand.Rand) string {
	text := pickElement(random, []string{
		"NULL::text", "'short'::text", "''::text", fmt.Sprintf("repeat('%d', 3000)", random.Uint32()),
		fmt.Sprintf("(SELECT string_agg(md5('%d' || i), '') FROM generate_series(1, 300) i)", random.Uint32()),
	})
	return strings.ReplaceAll(t.documentExpression, "#", text)
}

// buildKeyAssignments takes SQL for a row's new number.
func (t *table) buildKeyAssignments(number string) string {
	assignments := "number = " + number
	for _, key := range t.keyColumns {
		assignments += ", " + key.name + " = " + key.buildValue(number)
	}
	return assignments
}

// buildInsert takes SQL for the row's account and code.
func (t *table) buildInsert(random *rand.Rand, account string, number int, code string) string {
	names := []string{"account", "number", "code", "document"}
	values := []string{account, fmt.Sprint(number), code, t.generateDocument(random)}
	for _, column := range t.keyColumns {
		names, values = append(names, column.name), append(values, column.buildValue(fmt.Sprint(number)))
	}
	for _, column := range t.valueColumns {
		names, values = append(names, column.quotedName), append(values, column.generateValue(random))
	}
	return fmt.Sprintf("INSERT INTO @ (%s) VALUES (%s)", strings.Join(names, ", "), strings.Join(values, ", "))
}
