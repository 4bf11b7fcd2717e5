package route

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// Query is a planned text. It is immutable.
type Query struct {
	Text string
	// Statements has at least one element.
	Statements []Statement

	// lexedText has the same tokens as Text has on the server. See maskTrailingBytes.
	lexedText   string
	catalog     *Catalog
	environment Environment
	holes       []token
	// These let a short text take one allocation.
	firstStatement [1]Statement
	firstHoles     [4]token
}

// Statement is one command of a Query.
type Statement struct {
	*Plan
	query *Query
}

// rewrite is a reference to a table or sequence of the group. Its span has the name and its qualifiers.
type rewrite struct {
	start, end position
	// name is quoted. isString marks the argument of a sequence function.
	name     string
	isString bool
}

func (q *Query) newLexer() lexer {
	return lexer{text: q.lexedText, hasBackslashEscapes: q.environment.HasBackslashEscapes}
}

// IsCurrent reports whether PlanText would give the same Query now.
func (q *Query) IsCurrent(catalog *Catalog, environment Environment) bool {
	return q.catalog == catalog && q.environment == environment
}

// keyComment matches a list of tags, as sqlcommenter and marginalia write them, up to that of KeySetting. The name in a
// logged URL or in the value of another tag is not one.
var keyComment = regexp.MustCompile(`^(?:/\*|--)[\s*]*(?:[\w.-]+\s*[=:]\s*(?:'(?:[^'\\]|''|\\.)*'[\s,]+|[^,']*,\s*))*` +
	regexp.QuoteMeta(KeySetting) + `\s*[=:]\s*(?:'((?:[^']|'')*)'|([\w.-]+))(?:[\s,;]|\*/|$)`)

// NamedKey returns the shard key that a comment names, as in /* tablesplit.shard_key='42' */, in the client's encoding.
func (q *Query) NamedKey() (key string, isNamed bool) {
	for _, hole := range q.holes {
		comment := q.Text[hole.start:hole.end]
		if hole.kind != commentToken || !strings.Contains(comment, KeySetting) {
			continue
		}
		if match := keyComment.FindStringSubmatch(comment); match != nil {
			return q.catalog.NormalizeKey(strings.ReplaceAll(match[1], "''", "'") + match[2])
		}
	}
	return "", false
}

// NamedKey is that of the statement's Query.
func (s Statement) NamedKey() (key string, isNamed bool) { return s.query.NamedKey() }

// AppendText appends the text with every table and sequence of the group qualified by schema.
func (q *Query) AppendText(buffer []byte, schema string) []byte {
	offset := 0
	for _, statement := range q.Statements {
		buffer, offset = statement.appendRewrites(buffer, offset, schema)
	}
	return append(buffer, q.Text[offset:]...)
}

// GetText returns the statement's part of the text, without a semicolon.
func (s Statement) GetText() string {
	return s.query.Text[s.start.getOffset(s.query.holes):s.end.getOffset(s.query.holes)]
}

// AppendText is Query.AppendText for the statement's part of the text.
func (s Statement) AppendText(buffer []byte, schema string) []byte {
	buffer, offset := s.appendRewrites(buffer, s.start.getOffset(s.query.holes), schema)
	return append(buffer, s.query.Text[offset:s.end.getOffset(s.query.holes)]...)
}

func (s Statement) appendRewrites(buffer []byte, offset int, schema string) ([]byte, int) {
	for _, reference := range s.rewrites {
		buffer = append(buffer, s.query.Text[offset:reference.start.getOffset(s.query.holes)]...)
		offset = reference.end.getOffset(s.query.holes)
		if reference.isString {
			name := strings.ReplaceAll(quoteName(schema)+"."+reference.name, "'", "''")
			buffer = append(append(append(buffer, '\''), name...), '\'')
			continue
		}
		buffer = append(append(buffer, '"'), strings.ReplaceAll(schema, `"`, `""`)...)
		buffer = append(append(buffer, `".`...), reference.name...)
	}
	return buffer, offset
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// GetSettingValue returns the value of a SET that has exactly one.
func (s Statement) GetSettingValue() (text string, hasValue bool) {
	if s.Kind != Setting || len(s.arguments) == 0 {
		return s.settingValue, s.settingValue != ""
	}
	literal, err := s.readDatum(s.arguments[0], nil)
	return literal.text, err == nil
}

// GetPrepared returns the statement that a PREPARE defines.
func (s Statement) GetPrepared() Statement { return Statement{Plan: s.prepared, query: s.query} }

// GetArguments returns the arguments of an EXECUTE, as parameters for the result of GetPrepared. An argument that is
// not a constant fails only a Resolve that needs it. The server converts each to its element of declaredTypes.
func (s Statement) GetArguments(parameters []Parameter, declaredTypes ...uint32) ([]Parameter, error) {
	arguments := make([]Parameter, len(s.arguments))
	for i, argument := range s.arguments {
		switch read, err := s.readDatum(argument, parameters); {
		case err != nil || argument.cast != nil:
			arguments[i] = Parameter{Value: []byte{}, TypeOID: UnsupportedOID}
		case !read.isNull:
			arguments[i] = Parameter{append([]byte{}, read.text...), read.isBinary, read.typeOID}
		}
		if i < len(declaredTypes) {
			arguments[i].TypeOID = convertArgumentType(arguments[i].TypeOID, declaredTypes[i])
		}
	}
	return arguments, nil
}

// convertArgumentType returns the type in which to read the text of a literal that is assigned to declaredType.
func convertArgumentType(literalType, declaredType uint32) uint32 {
	numberTypes := []uint32{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID}
	if literalType == 0 || literalType == pgtype.NumericOID && slices.Contains(numberTypes, declaredType) {
		return declaredType
	}
	return literalType
}

// Resolve fills target, whose slices it reuses, for one execution. It fails with ErrUnknownValue, or as Evaluate does.
func (s Statement) Resolve(parameters []Parameter, target *Target) error {
	*target = Target{
		Evaluate: target.Evaluate, Keys: target.Keys[:0], Lookups: target.Lookups[:0], AssignedKeys: target.AssignedKeys[:0],
	}
	if s.Kind != Keyed && s.Kind != Lookup && !s.WritesUniqueValues() {
		return nil
	}
	reader := valueReader{statement: s, parameters: parameters, evaluate: target.Evaluate}
	keyColumn := s.query.catalog.keyColumn
	target.Keys = reader.appendTexts(target.Keys, s.keys, keyColumn)
	target.Lookups = reader.appendLookups(target.Lookups, s.lookups)
	target.WrittenValues = reader.appendLookups(nil, s.writtenValues)
	for _, parent := range s.parentLookups {
		for _, lookup := range reader.appendLookups(nil, []lookupPlan{parent.lookupPlan}) {
			target.Parents = append(target.Parents, ParentLookup{lookup, parent.child})
		}
	}
	err := reader.err
	reader.evaluate = nil
	target.AssignedKeys = reader.appendTexts(target.AssignedKeys, s.assignedKeys, keyColumn)
	target.Children = reader.appendLookups(nil, s.children)
	target.AssignedParents = reader.appendLookups(nil, s.assignedParents)
	return err
}

// lookupPlan is a RowLookup whose values are not yet read.
type lookupPlan struct {
	table    *Table
	columns  []*Column
	values   [][]value
	isDirect bool
}

// parentLookupPlan is a ParentLookup whose values are not yet read.
type parentLookupPlan struct {
	lookupPlan
	child *Table
}

func (r *valueReader) appendLookups(lookups []RowLookup, plans []lookupPlan) []RowLookup {
	for _, plan := range plans {
		lookup := RowLookup{plan.table, plan.columns, make([][]string, len(plan.columns)), plan.isDirect}
		canMatch := true
		for i, column := range plan.columns {
			lookup.Values[i] = r.appendTexts(nil, plan.values[i], column)
			canMatch = canMatch && len(lookup.Values[i]) > 0
			lookup.IsDirect = lookup.IsDirect && len(lookup.Values[i]) == 1
		}
		if canMatch {
			lookups = append(lookups, lookup)
		}
	}
	return lookups
}
