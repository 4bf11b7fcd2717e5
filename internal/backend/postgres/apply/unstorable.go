package apply

import (
	"errors"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// errInexactKey is the violation by a row of the built-in store whose key has nanoseconds or U+0000. Unlike a value,
// a key cannot be rounded, because the row would replace another.
var errInexactKey = errors.New("the limits of a PostgreSQL key, which has neither nanoseconds nor U+0000")

// splitInexactKeys returns a conflict for each live row that errInexactKey applies to, and the other rows.
func splitInexactKeys(t *meta.Transaction, rows []change.Row) (conflicts []conflict, others []change.Row) {
	if !t.RoundsRows {
		return nil, rows
	}
	others, inexact := meta.PartitionRows(rows, func(row *change.Row) bool { return row.Deleted || t.CanStoreKey(row.Key) })
	for _, row := range inexact {
		conflicts = append(conflicts, conflict{key: string(row.Key), constraint: errInexactKey.Error()})
	}
	return conflicts, others
}
