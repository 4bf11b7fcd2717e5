package capture

import (
	"slices"

	"github.com/jackc/pgx/v5"
)

const snapshotQuery = `SELECT pg_snapshot_xmax(snapshot)::xid, ARRAY(SELECT pg_snapshot_xip(snapshot)::xid)
	FROM pg_current_snapshot() snapshot`

// transactionSnapshot is a PostgreSQL snapshot, with the 32-bit transaction ids of the WAL.
type transactionSnapshot struct {
	nextID uint32
	// runningIDs is sorted.
	runningIDs []uint32
}

// scanRow reads the result of snapshotQuery.
func (s *transactionSnapshot) scanRow(row pgx.Row) error {
	err := row.Scan(&s.nextID, &s.runningIDs)
	slices.Sort(s.runningIDs)
	return err
}

// isVisible takes the id of a committed transaction. The ids wrap around.
func (s *transactionSnapshot) isVisible(id uint32) bool {
	_, isRunning := slices.BinarySearch(s.runningIDs, id)
	return int32(id-s.nextID) < 0 && !isRunning
}

const maxLookupCacheBytes = 16 << 20

// lookupCache has the rows that a toastReader found to be newer than the update for which it read them.
//
// Such a row serves every update that its snapshot shows, and the last of those is its writer's. With a new lookup for
// each update, a reader that is behind a frequently updated row would never find one current, and never deliver the row.
type lookupCache struct {
	rows      map[string]storedRow
	byteCount int
}

func (c *lookupCache) findRow(key []byte, transactionID uint32) (row storedRow, isFound bool) {
	row, isFound = c.rows[string(key)]
	return row, isFound && row.snapshot.isVisible(transactionID)
}

func (c *lookupCache) addRow(key []byte, row storedRow) {
	c.removeRow(key)
	if c.rows == nil || c.byteCount > maxLookupCacheBytes {
		*c = lookupCache{rows: map[string]storedRow{}}
	}
	c.rows[string(key)] = row
	c.byteCount += countCachedBytes(key, row)
}

func (c *lookupCache) removeRow(key []byte) {
	if row, isFound := c.rows[string(key)]; isFound {
		c.byteCount -= countCachedBytes(key, row)
		delete(c.rows, string(key))
	}
}

func countCachedBytes(key []byte, row storedRow) int {
	return len(key) + len(row.value) + 4*len(row.snapshot.runningIDs) + 128
}
