package catalog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
)

// CheckSequenceRanges returns the reasons why the shards cannot use their ranges of the group's sequences. group must not
// come from a binding, which does not notice that a column has ceased to own a sequence.
func CheckSequenceRanges(ctx context.Context, connection *pgx.Conn, group pgddl.Group, shardCount int) (problems []Problem, err error) {
	sequences, err := group.ReadSequences(ctx, connection)
	for _, sequence := range sequences {
		if !sequence.IsDivided() {
			problems = append(problems, checkUndividedSequence(sequence)...)
			continue
		}
		found, err := checkShardValues(ctx, connection, sequence.Table, sequence, shardCount)
		if err != nil {
			return nil, err
		}
		problems = append(problems, found...)
	}
	return problems, err
}

// CheckUnattachedSequences returns a warning if the application may fill the key from a sequence that the shards lack.
func CheckUnattachedSequences(ctx context.Context, connection *pgx.Conn, table *pgtable.Table) ([]Problem, error) {
	if slices.ContainsFunc(table.Columns, func(column pgtable.Column) bool { return column.Sequence != "" }) {
		return nil, nil
	}
	return pgtable.QueryStructs[Problem](ctx, connection, unattachedSequenceQuery, table.OID, table.PrimaryKey)
}

// unattachedSequenceQuery selects a Problem if table $1 has an integer among its key columns $2 without a default, and
// its schema has sequences that only the application calls. Nothing but their names could say which table they are for.
const unattachedSequenceQuery = `SELECT false,
	format('the shards do not get sequence %s, which no column owns or calls', names),
  format('if the application takes this table''s ids from it, ALTER SEQUENCE ... OWNED BY %s.COLUMN', $1::oid::regclass)
FROM (SELECT string_agg(s.oid::regclass::text, ', ' ORDER BY s.relname) FROM pg_class r
  JOIN pg_class s ON s.relnamespace = r.relnamespace AND s.relkind = 'S' WHERE r.oid = $1 AND NOT EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = s.oid AND refclassid = classid
      OR refclassid = 'pg_class'::regclass AND refobjid = s.oid AND classid = 'pg_attrdef'::regclass)) found(names)
WHERE names IS NOT NULL AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attname::text = ANY($2)
  AND NOT atthasdef AND atttypid = ANY('{int2,int4,int8,numeric}'::regtype[]))`

// checkUndividedSequence returns a problem unless sequence is exhausted, because the application may still call it.
func checkUndividedSequence(sequence pgddl.Sequence) []Problem {
	if !sequence.IsCyclic && sequence.Increment > 0 && sequence.LastValue > sequence.Maximum-sequence.Increment {
		return nil
	}
	name := sequence.Column.Sequence
	return []Problem{{BlocksCutover: true,
		Message: fmt.Sprintf("the shards do not get sequence %s of column %q, because it has no range for them", name, sequence.Column.Name),
		Fix:     "if nothing calls it, ALTER SEQUENCE " + name + " OWNED BY NONE; otherwise abort, and make it an ascending bigint with NO MAXVALUE"}}
}

// checkShardValues returns a problem if the partitions, a constraint or a domain would reject the values that the shards
// issue first. It tests only the rules that depend on no other column. connection must not be in a transaction.
func checkShardValues(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table, sequence pgddl.Sequence, shardCount int,
) ([]Problem, error) {
	if sequence.IsEncoded {
		return nil, nil
	}
	constraints, err := ListConstraints(ctx, connection, table)
	if err != nil {
		return nil, err
	}
	column, firstValues := sequence.Column, make([]int64, shardCount)
	for shard := range firstValues {
		firstValues[shard] = sequence.GetRange(shard, shardCount).First
	}
	domain := Constraint{Name: "type " + column.SQLType, Predicate: pgtable.Quote(column.Name) + " IS NULL"}
	for _, rule := range append([]Constraint{domain}, constraints...) {
		if len(rule.Expressions) > 0 {
			continue
		}
		// The server would log an error for a predicate that names another column, were it not caught.
		query := fmt.Sprintf("SELECT bool_or(%s) IS TRUE FROM (SELECT unnest(%s::int8[])::%s AS %s) given",
			rule.Predicate, formatIntegers(firstValues), column.SQLType, pgtable.Quote(column.Name))
		_, err := connection.Exec(ctx, "DO "+pgtable.QuoteLiteral(
			"DECLARE is_violated boolean; BEGIN EXECUTE "+pgtable.QuoteLiteral(query)+" INTO is_violated; "+
				"IF is_violated THEN RAISE check_violation; END IF; EXCEPTION WHEN undefined_column OR data_exception THEN END"))
		if conn.HasSQLState(err, "23") {
			last := sequence.GetRange(shardCount-1, shardCount).Last
			return []Problem{{BlocksCutover: true,
				Message: fmt.Sprintf("the shards issue values of column %q from %d, which would violate %s", column.Name, firstValues[0], rule.Name),
				Fix:     fmt.Sprintf("add a partition, or change the constraint, for the values from %d to %d", firstValues[0], last)}}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return checkSharedSequence(ctx, connection, table, sequence)
}

// checkSharedSequence returns a problem if the shards of another split table have the same ranges of sequence. A split
// halves the limit of a large or encoded sequence, and so has other ranges.
func checkSharedSequence(ctx context.Context, connection *pgx.Conn, table *pgtable.Table, sequence pgddl.Sequence) ([]Problem, error) {
	if sequence.GetLimit() >= 2*MinLargeValueCount {
		return nil, nil
	}
	name := sequence.Column.Sequence
	others, err := pgtable.QueryValues[string](ctx, connection, `SELECT adrelid::regclass::text
		FROM pg_attrdef d JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid
		JOIN pg_publication_rel ON prrelid = adrelid JOIN pg_publication p ON p.oid = prpubid JOIN pg_namespace ON nspname = pubname
		WHERE refobjid = $1::text::regclass AND adrelid <> $2 AND pubname LIKE 'tablesplit\_%'
			AND NOT EXISTS (SELECT FROM pg_publication_rel own WHERE own.prpubid = p.oid AND own.prrelid = $2)`, name, table.OID)
	if len(others) == 0 {
		return nil, err
	}
	return []Problem{{BlocksCutover: true,
		Message: fmt.Sprintf("sequence %s also fills the split table %s, whose shards would issue the same values", name, others[0]),
		Fix:     "abort one split, and give its table a sequence of its own"}}, nil
}

// formatIntegers returns an array constructor.
func formatIntegers(values []int64) string {
	return "ARRAY" + strings.ReplaceAll(fmt.Sprint(values), " ", ", ")
}

// CheckSequence returns the problem of dividing a sequence's remaining values among the shards, if there is one.
func CheckSequence(sequence pgddl.Sequence, table *pgtable.Table, role string, shardCount int) []Problem {
	name, values := sequence.Column.Sequence, sequence.GetRange(0, shardCount)
	extend := "ALTER SEQUENCE " + name + " AS bigint NO MAXVALUE"
	problem := Problem{
		IsBlocking: true,
		Fix: fmt.Sprintf(
			"ALTER TABLE %s ALTER %s TYPE bigint; %s",
			table.QuotedName(),
			pgtable.Quote(sequence.Column.Name),
			extend,
		),
	}
	switch valueCount := (values.Last - values.First + 1) / sequence.Increment; {
	case !sequence.IsOwned:
		problem.Message = "sequence " + name + " belongs to another role"
		problem.Fix = "GRANT " + sequence.Owner + " TO " + pgtable.Quote(role)
	case sequence.Increment < 0:
		problem.Message = "sequence " + name + " descends, and the shards issue the values above the source's"
		problem.Fix = "ALTER SEQUENCE " + name + " INCREMENT 1 NO MAXVALUE RESTART above the highest value"
	case sequence.Maximum < sequence.GetLimit():
		problem.Message = fmt.Sprintf(
			"sequence %s ends at %d, and the shards issue values from %d",
			name,
			sequence.Maximum,
			values.First,
		)
		problem.Fix = extend
	case valueCount < 2 || sequence.GetLimit() == sequence.LastValue:
		problem.Message = fmt.Sprintf(
			"sequence %s is at %d, which leaves no values for %d shards",
			name,
			sequence.LastValue,
			shardCount,
		)
	case sequence.GetLimit() <= math.MaxInt32:
		problem.IsBlocking, problem.Message = false, fmt.Sprintf(
			"the source issues values of column %q up to %d, and each shard only %d",
			sequence.Column.Name,
			sequence.GetLimit(),
			valueCount,
		)
	default:
		return nil
	}
	return []Problem{problem}
}

// MinLargeValueCount is the number of remaining values from which a skip exceeds 2^32 values.
const MinLargeValueCount = 1 << 40
