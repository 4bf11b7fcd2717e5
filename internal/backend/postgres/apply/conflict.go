package apply

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// conflict is one reason why the new version of a row cannot be stored.
type conflict struct {
	// key and otherKey are encoded keys. otherKey is empty if no other row is known to be involved.
	key, otherKey string
	constraint    string
}

// QueryConflicts flushes t's batch, and returns the violations of constraints by the live rows in rows.
// source is ProposedRows, or storedRows if they are written already.
func QueryConflicts(
	ctx context.Context, t *meta.Transaction, constraints []catalog.Constraint, source string, rows []change.Row,
) (conflicts []conflict, err error) {
	if len(rows) == 0 {
		return nil, nil
	}
	codec := t.NewCodec()
	collect := func(result pgx.Rows) error {
		var index int
		var record []byte
		_, err := pgx.ForEachRow(result, []any{&index, &record}, func() (err error) {
			var otherKey []byte
			if record != nil {
				_, otherKey, _, err = codec.AppendRecord(nil, record)
			}
			conflicts = append(conflicts, conflict{key: string(rows[index].Key), otherKey: string(otherKey)})
			return err
		})
		return err
	}
	rows = append([]change.Row(nil), rows...)
	t.Round(rows)
	for _, checked := range constraints {
		if query := buildConflictQuery(&checked, t.Binding, source); source == storedRows {
			err = t.QueueKeys(t.Batch, query, meta.ListKeys(rows))
		} else {
			err = meta.QueueRowArray(t.Batch, query, codec, rows)
		}
		if err != nil {
			return nil, err
		}
		t.Batch.QueuedQueries[t.Batch.Len()-1].Query(func(result pgx.Rows) error {
			first := len(conflicts)
			err := collect(result)
			for i := first; i < len(conflicts); i++ {
				conflicts[i].constraint = checked.Name
			}
			return err
		})
	}
	err = t.Flush(ctx)
	return conflicts, err
}

// conflictGraph decides which of some candidate rows can replace their stored versions in one transaction.
//
// A blocked candidate keeps its stored version, because removing that would show a delete that never happened.
// So a candidate that conflicts only with the stored versions of other candidates is blocked exactly if one of those
// is. Rows that exchange values form a cycle, and are stored together.
type conflictGraph struct {
	// blocked has the cause for each candidate that cannot be stored.
	blocked map[string]conflict
	// dependents has, for a key that is not blocked, the conflicts with its stored version.
	dependents map[string][]conflict
}

// newConflictGraph takes the conflicts of the candidates with the stored rows.
func newConflictGraph(conflicts []conflict, isCandidate map[string]bool) *conflictGraph {
	g := &conflictGraph{blocked: map[string]conflict{}, dependents: map[string][]conflict{}}
	var causes []conflict
	for _, found := range conflicts {
		if isCandidate[found.otherKey] {
			g.dependents[found.otherKey] = append(g.dependents[found.otherKey], found)
		} else {
			causes = append(causes, found)
		}
	}
	g.block(causes)
	return g
}

// block marks the rows of causes as blocked, and then their dependents. A row keeps its most direct cause.
func (g *conflictGraph) block(causes []conflict) {
	for i := 0; i < len(causes); i++ {
		cause := causes[i]
		if _, isBlocked := g.blocked[cause.key]; !isBlocked {
			g.blocked[cause.key] = cause
			causes = append(causes, g.dependents[cause.key]...)
			delete(g.dependents, cause.key)
		}
	}
}

// splitRows returns the rows that can be stored and those that are blocked.
func (g *conflictGraph) splitRows(rows []change.Row) (unblocked, blocked []change.Row) {
	return meta.PartitionRows(rows, func(row *change.Row) bool {
		_, isBlocked := g.blocked[string(row.Key)]
		return !isBlocked
	})
}
