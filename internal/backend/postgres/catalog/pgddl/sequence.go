package pgddl

import (
	"context"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Sequence fills a column. The source issues its values up to a limit, and the shards divide those above it.
// The limit is stored only as the source's MAXVALUE, so that it outlasts the split.
type Sequence struct {
	// Column is the first column that the sequence fills. Column.Sequence is the sequence's qualified name.
	Column *pgtable.Column
	Table  *pgtable.Table
	// Label identifies the sequence in every database: by its column, and in a group's other tables by the table too.
	Label                     string
	Name, Type, Owner         string
	Increment, Maximum, Cache int64
	IsCyclic                  bool
	// IsEncoded means that a column stores something other than the number itself, so the rows do not show the values.
	IsEncoded bool
	// IsCalledByTable means that a default or an identity calls the sequence. Otherwise only the application may.
	IsCalledByTable bool
	// IsOwned means that the session has the owner's privileges. LastValue is 0 otherwise.
	IsOwned   bool
	LastValue int64
}

// SequenceRange is the values that one table's sequence may issue.
type SequenceRange struct{ First, Last int64 }

// A limit that depends on the sequence's state has this remainder, which no power of 2 or 10, nor one less, has.
// That tells it from a MAXVALUE that the user chose.
const limitModulus, limitRemainder = 1024, 613

// ReadSequences returns the sequences that fill the table's columns.
func ReadSequences(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) (sequences []Sequence, err error) {
	for i, column := range table.Columns {
		if column.Sequence == "" || FindSequence(sequences, column.Sequence) != nil {
			continue
		}
		s := Sequence{Column: &table.Columns[i], Table: table, Label: column.Name}
		s.IsCalledByTable = slices.ContainsFunc(table.Columns, func(other pgtable.Column) bool {
			return other.Sequence == column.Sequence && (other.Expression != "" || other.Identity != "")
		})
		err := connection.QueryRow(ctx, `SELECT relname::text, seqtypid::regtype::text, relowner::regrole::text,
			seqincrement, seqmax, seqcache, seqcycle, pg_has_role(relowner, 'USAGE'),
			EXISTS (SELECT FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
				WHERE adrelid = $2 AND refobjid = seqrelid
					AND pg_get_expr(adbin, adrelid) !~ '^[(]?nextval[(][^()]*[)]([)]::[a-z]+)?$')
			FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE seqrelid = $1::text::regclass`, column.Sequence, table.OID).
			Scan(&s.Name, &s.Type, &s.Owner, &s.Increment, &s.Maximum, &s.Cache, &s.IsCyclic, &s.IsOwned, &s.IsEncoded)
		if cellType := column.GetCellType(false); cellType != schema.Int64 && cellType != schema.Decimal {
			s.IsEncoded = true
		}
		if err == nil && s.IsOwned {
			err = connection.QueryRow(ctx, "SELECT last_value FROM "+column.Sequence).Scan(&s.LastValue)
		}
		if err != nil {
			return nil, err
		}
		sequences = append(sequences, s)
	}
	return sequences, nil
}

// FindSequence returns the sequence with the given pgtable.Column.Sequence, or nil.
func FindSequence(sequences []Sequence, name string) *Sequence {
	if index := slices.IndexFunc(sequences, func(s Sequence) bool { return s.Column.Sequence == name }); index >= 0 {
		return &sequences[index]
	}
	return nil
}

func listSequenceNames(table *pgtable.Table) (names []string) {
	for _, column := range table.Columns {
		if column.Sequence != "" {
			names = append(names, column.Sequence)
		}
	}
	return names
}

// IsDivided reports whether the shards get the source's sequence: the table calls it, or it has values for them.
func (s *Sequence) IsDivided() bool {
	if s.IsCalledByTable {
		return true
	}
	_, highest := s.getBounds()
	limit := s.GetLimit()
	return s.Increment > 0 && limit <= s.Maximum && limit < highest && (limit > s.LastValue || limit == s.Maximum)
}

// getBounds returns the limit of a sequence that has most of its values left, and the highest value of its types.
func (s *Sequence) getBounds() (usualLimit, highest int64) {
	switch {
	case s.Column.BaseOID == pgtype.Int2OID || s.Type == "smallint":
		return 1<<14 - 1, math.MaxInt16
	case s.Column.BaseOID == pgtype.Int4OID || s.Type == "integer":
		return 1<<30 - 1, math.MaxInt32
	}
	if digitCount, isBounded := s.Column.GetIntegerDigitCount(); isBounded && digitCount < 16 {
		highest = int64(math.Pow10(digitCount)) - 1
		return highest / 2, highest
	}
	return 1 << 52, math.MaxInt64 // The shards then stay at or below 2^53, where JSON numbers are exact.
}

// GetLimit returns the last value that the source may issue: the limit that it has, or else one that leaves it at least
// a third of the remaining values. A result above Maximum means that there is none.
func (s *Sequence) GetLimit() int64 {
	usualLimit, highest := s.getBounds()
	switch {
	case s.Maximum == usualLimit, s.Maximum%limitModulus == limitRemainder:
		return s.Maximum
	case s.Maximum < usualLimit && s.LastValue <= roundLimit(s.Maximum/2)/2 && !s.IsCyclic:
		return roundLimit(s.Maximum / 2) // The shards get as many values as the source, and so stay below Maximum.
	case s.LastValue <= usualLimit/2:
		return usualLimit
	default:
		return max(s.LastValue, roundLimit(s.LastValue+(highest-s.LastValue)/2))
	}
}

// roundLimit rounds value down to one with limitRemainder.
func roundLimit(value int64) int64 { return value - (value+limitModulus-limitRemainder)%limitModulus }

// ChooseLimit returns the limit for a new split. If the sequence has the limit of an earlier one, whose shards may have
// issued any value above it, that limit is halved: the new shards then divide values that no table has issued.
// A small sequence keeps its limit if the rows show its values, and so does one that has used a quarter of it.
func (s *Sequence) ChooseLimit() int64 {
	const minLargeLimit = 1 << 40
	limit := s.GetLimit()
	halved := roundLimit(limit / 2)
	if limit == s.Maximum && !s.IsCyclic && s.LastValue <= halved/2 && (s.IsEncoded || halved >= minLargeLimit) {
		return halved
	}
	return limit
}

// GetRange returns the values that a shard may issue.
func (s *Sequence) GetRange(shard, shardCount int) SequenceRange {
	_, highest := s.getBounds()
	limit := s.GetLimit()
	span := min(limit, highest-limit) / int64(shardCount)
	return SequenceRange{First: limit + 1 + int64(shard)*span, Last: limit + int64(shard+1)*span}
}

// findMovedSequences returns the sequences of the table's columns that names has with another schema than the table's.
// A shard has its copies in the table's schema, where such a name does not find them.
func findMovedSequences(ctx context.Context, connection *pgx.Conn, table *pgtable.Table, names []bodyName) (uses []relationUse, err error) {
	sequenceNames := listSequenceNames(table)
	for _, name := range names {
		var isMoved bool
		if err == nil && name.Catalog == "pg_class" && name.Schema != "" && name.Schema != table.Schema {
			const query = "SELECT (format('%I.%I', $1::text, $2::text) = ANY($3)) IS TRUE"
			err = connection.QueryRow(ctx, query, name.Schema, name.Name, sequenceNames).Scan(&isMoved)
		}
		if isMoved {
			uses = append(uses, relationUse{schema: name.Schema, name: name.Name, isMoved: true})
		}
	}
	return uses, err
}
