package seqrange

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A later split can give its shards the ranges of a small sequence again, and the source's rows do not show the values of
// deleted rows. So an abort adds the values that a shard has issued, as an int8multirange, to the comment of the source's
// sequence. Like the sequence's limit, that outlasts the split and is part of a dump.
const (
	issuedValuesLabel = "Issued by tablesplit's shards: "
	// maxReusedValue is above each range of a limit that pgddl.Sequence.ChooseLimit does not halve for being small.
	maxReusedValue = 1 << 43
)

var issuedValuesPattern = regexp.MustCompile(issuedValuesLabel + `(\{[-0-9,\[)]*\})`)

// readIssuedValues returns the int8multirange in the comment of a sequence, and the rest of that comment.
func readIssuedValues(ctx context.Context, connection *pgx.Conn, quotedName string) (issued, otherText string, err error) {
	var comment string
	err = connection.QueryRow(ctx, "SELECT coalesce(obj_description($1::text::regclass, 'pg_class'), '')", quotedName).Scan(&comment)
	if match := issuedValuesPattern.FindStringSubmatch(comment); match != nil {
		return match[1], strings.TrimSpace(strings.Replace(comment, match[0], "", 1)), err
	}
	return "{}", comment, err
}

// skipIssuedValues raises values.First above each value of the range that an earlier split has issued.
func skipIssuedValues(ctx context.Context, connection *pgx.Conn, sequence pgddl.Sequence, values *pgddl.SequenceRange) error {
	issued, _, err := readIssuedValues(ctx, connection, sequence.Column.Sequence)
	if err != nil {
		return err
	}
	return connection.QueryRow(ctx, "SELECT coalesce(upper($3::text::int8multirange * int8range($1, $2, '[]')::int8multirange), $1)",
		values.First, values.Last, issued).Scan(&values.First)
}

// RecordIssuedValues saves in the source what the sequences of s have issued, if s is a shard. It is idempotent.
func RecordIssuedValues(ctx context.Context, s *meta.Store) error {
	if s.Options.Log < 0 || s.Options.Source == nil {
		return nil
	}
	sequences, err := ReadSequences(ctx, s)
	for _, sequence := range sequences {
		var issued *string
		if err == nil && sequence.Maximum <= maxReusedValue {
			err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
				return connection.QueryRow(ctx, `SELECT CASE WHEN is_called THEN int8range(seqmin, last_value, '[]')::text END
					FROM pg_sequence, `+sequence.Column.Sequence+" WHERE seqrelid = $1::text::regclass", sequence.Column.Sequence).Scan(&issued)
			})
		}
		if issued != nil {
			err = addIssuedValues(ctx, s.Options.Source, sequence.Label, *issued)
		}
	}
	return err
}

// addIssuedValues adds an int8range to the comment of the sequence of total with the given pgddl.Sequence.Label.
func addIssuedValues(ctx context.Context, total *meta.Store, label, added string) error {
	sequences, err := ReadSequences(ctx, total)
	index := slices.IndexFunc(sequences, func(sequence pgddl.Sequence) bool { return sequence.Label == label })
	if index < 0 || !sequences[index].IsOwned {
		return err
	}
	name := sequences[index].Column.Sequence
	return total.Pools.Connect(ctx, total.Pools.Application, func(connection *pgx.Conn) error {
		if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		issued, otherText, err := readIssuedValues(ctx, connection, name)
		if err == nil {
			err = connection.QueryRow(ctx, "SELECT ($1::text::int8multirange + $2::text::int8range::int8multirange)::text", issued, added).Scan(&issued)
		}
		if err == nil {
			comment := strings.TrimSpace(otherText + "\n" + issuedValuesLabel + issued)
			_, err = connection.Exec(ctx, fmt.Sprintf("COMMENT ON SEQUENCE %s IS %s; COMMIT", name, pgtable.QuoteLiteral(comment)))
		}
		return err
	})
}
