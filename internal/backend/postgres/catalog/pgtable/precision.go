package pgtable

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// The input functions of some types round, truncate or shift a value without an error. Such a scalar can be a column, or
// lie anywhere within its arrays, ranges and composites. The server tests each one's text before the row API writes it.

// A step of ScalarCheck.Path is the index of a composite's field, or one of these.
const (
	elementStep = -1
	boundStep   = -2
)

// ScalarCheck describes the scalars at one path within a column's values.
type ScalarCheck struct {
	ColumnName string
	Path       []int
	TypeOID    uint32
	// BaseType is SQLType without its modifier.
	BaseType, SQLType string
}

const scalarsQuery = `WITH RECURSIVE part(column_name, path, type, modifier) AS (
  SELECT attname::text COLLATE "default", '{}'::int[], atttypid, atttypmod FROM pg_attribute
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
  UNION ALL SELECT column_name, path || steps, child.type, child.modifier FROM part JOIN pg_type t ON t.oid = part.type, LATERAL (
    SELECT '{}'::int[], typbasetype, typtypmod WHERE typtype = 'd'
    UNION ALL SELECT '{-1}', typelem, part.modifier WHERE typinput = 'array_in'::regproc
    UNION ALL SELECT '{-2}', rngsubtype, -1 FROM pg_range WHERE typtype IN ('r', 'm') AND t.oid IN (rngtypid, rngmultitypid)
    UNION ALL SELECT ARRAY[row_number() OVER (ORDER BY attnum)::int - 1], atttypid, atttypmod FROM pg_attribute
      WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped) child(steps, type, modifier))
SELECT column_name, path, type, format_type(type, -1), format_type(type, modifier) FROM part`

// ListScalarChecks returns the checks for the mapping's value columns. It leaves out a column whose cells are typed.
func (m *Mapping) ListScalarChecks(ctx context.Context, connection *pgx.Conn) ([]ScalarCheck, error) {
	checks, err := QueryStructs[ScalarCheck](ctx, connection, scalarsQuery, m.Table.OID)
	return slices.DeleteFunc(checks, func(check ScalarCheck) bool {
		index, isInSchema := m.Schema.ColumnIndex(check.ColumnName)
		return !isInSchema || m.Schema.IsKeyColumn(index) || check.buildCondition() == "" ||
			!m.codecs[index].isText && m.codecs[index].mappedOID != pgtype.VarcharOID
	}), err
}

// buildCondition returns SQL that holds if the type stores the text named given exactly, or "" if it always does.
func (c *ScalarCheck) buildCondition() string {
	const (
		hasMicroseconds = `given !~ '\.\d{6}\d*[1-9]'`
		isSameInstant   = "(CASE WHEN pg_input_is_valid(given, 'timestamptz') THEN given::{base} = given::timestamptz END)"
		// A text that has an offset already cannot take another.
		isUTCByDefault = "(CASE WHEN pg_input_is_valid(given || ' +00', '{base}') THEN (given || ' +00')::{base} = given::{base} END)"
		// The separators and the scale of money depend on lc_monetary. Rounding always removes a significant digit.
		digits = `btrim(regexp_replace(%s, '\D', '', 'g'), '0')`
		// The input of money skips a group separator wherever it is. The last separator must therefore be the decimal
		// mark, unless it has three digits after it and a significant one before.
		hasValidGrouping = `('1' || coalesce(substring(given FROM '(?<![[:alpha:]])([.,])(?:\d\d?|\d{4,})\D*$'),
  substring(given FROM '^\D*0*(?<![[:alpha:]])([.,])\d')) || '0')::money = '1'::money`
	)
	var conditions []string
	switch c.TypeOID {
	case pgtype.NumericOID, pgtype.VarcharOID:
	case pgtype.TimestamptzOID, pgtype.TimetzOID:
		conditions = []string{hasMicroseconds, isUTCByDefault}
	case pgtype.IntervalOID:
		conditions = []string{hasMicroseconds}
	case pgtype.TimestampOID, pgtype.DateOID:
		conditions = []string{hasMicroseconds, isSameInstant}
	case pgtype.TimeOID:
		conditions = []string{hasMicroseconds, "extract(timezone FROM given::timetz) = 0",
			`(given ~ '^\d{6}$' OR NOT pg_input_is_valid(given, 'timestamp'))`}
	case pgtype.NameOID, pgtype.QCharOID:
		conditions = []string{fmt.Sprintf("(given::{base}::text = given OR %t AND given = 'NULL')", slices.Contains(c.Path, elementStep))}
	case moneyOID:
		conditions = []string{fmt.Sprintf(digits+" = "+digits, "given", "given::money::text"), hasValidGrouping}
	default:
		return ""
	}
	if c.SQLType != c.BaseType {
		conditions = append(conditions, "given::{base} = given::{base}::"+c.SQLType)
	}
	return strings.ReplaceAll(strings.Join(conditions, " AND "), "{base}", c.BaseType)
}

// NeedsUTC reports whether BuildQuery needs that time zone. Otherwise it needs the one in which the write runs.
func (c *ScalarCheck) NeedsUTC() bool {
	return c.TypeOID == pgtype.TimestampOID || c.TypeOID == pgtype.DateOID || c.TypeOID == pgtype.TimeOID
}

const moneyOID = 790

// BuildQuery returns a query for the first text of the array $1 that the type would alter. It passes an invalid text,
// which is a NULL or makes the write fail.
func (c *ScalarCheck) BuildQuery() string {
	return fmt.Sprintf("SELECT given FROM unnest($1::text[]) given WHERE CASE WHEN pg_input_is_valid(given, %s) THEN NOT (%s) END LIMIT 1",
		QuoteLiteral(c.BaseType), c.buildCondition())
}

// ListScalars returns the texts that check has to test in a non-NULL cell of its column.
func (c *Codec) ListScalars(check *ScalarCheck, cell []byte) ([]string, error) {
	index, _ := c.Schema.ColumnIndex(check.ColumnName)
	literal, err := c.codecs[index].encodeText(nil, cell)
	if err != nil {
		return nil, err
	}
	texts := selectScalars(string(literal), check.Path)
	// An assignment to varchar(n) truncates only spaces, and refuses any other excess.
	return slices.DeleteFunc(texts, func(text string) bool {
		return check.TypeOID == pgtype.VarcharOID && !strings.HasSuffix(text, " ")
	}), nil
}

// selectScalars returns the texts at path within literal.
func selectScalars(literal string, path []int) []string {
	texts := []string{literal}
	for _, step := range path {
		var parts []string
		for _, text := range texts {
			parts = append(parts, selectParts(text, step)...)
		}
		texts = parts
	}
	return texts
}

// selectParts returns the elements, the bounds or one field of a literal.
func selectParts(literal string, step int) []string {
	literal = strings.TrimSpace(literal)
	switch step {
	case elementStep:
		// The dimensions may precede the braces.
		return splitLiteral(literal[max(strings.IndexByte(literal, '{'), 0):], "{},", true)
	case boundStep:
		return splitLiteral(literal, "{}[](),", true)
	}
	if fields := splitLiteral(strings.TrimSuffix(strings.TrimPrefix(literal, "("), ")"), ",", false); step < len(fields) {
		return fields[step : step+1]
	}
	return nil
}

// splitLiteral splits literal at each of separators that is neither quoted nor escaped, and removes that quoting.
// With trims it removes unquoted spaces from the end of a part, and leaves out an empty one.
func splitLiteral(literal, separators string, trims bool) (parts []string) {
	var part []byte
	isQuoted, quotedLength := false, 0
	endPart := func() {
		if trims {
			part = part[:quotedLength+len(strings.TrimRight(string(part[quotedLength:]), " \t\r\n"))]
		}
		if !trims || len(part) > 0 {
			parts = append(parts, string(part))
		}
		part, quotedLength = part[:0], 0
	}
	for index := 0; index < len(literal); index++ {
		character, rest := literal[index], literal[index+1:]
		switch {
		case character == '\\' && rest != "", character == '"' && isQuoted && strings.HasPrefix(rest, `"`):
			index++
			part = append(part, literal[index])
			quotedLength = len(part)
		case character == '"':
			isQuoted, quotedLength = !isQuoted, len(part)
		case !isQuoted && strings.IndexByte(separators, character) >= 0:
			endPart()
		default:
			part = append(part, character)
		}
	}
	endPart()
	return parts
}
