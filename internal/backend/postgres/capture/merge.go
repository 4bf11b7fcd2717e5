package capture

import "github.com/jackc/pglogrepl"

// transactionMerger makes consecutive transactions one while a changed key lacks its row (R20).
//
// A sink completes a partial update from its own row, but it has no row under a new key. If it committed the update's
// transaction alone, it would show neither key.
type transactionMerger struct {
	// writerIDs has, for each new key that may lack a whole row in the log so far, the xmin at its last lookup.
	writerIDs map[string]uint32
	// endLSN follows the commits of all those writers.
	endLSN pglogrepl.LSN
}

func (m *transactionMerger) hasKey(key []byte) bool {
	_, isFound := m.writerIDs[string(key)]
	return isFound
}

// addKey merges the transactions through the writer of stored, which is the row of key.
func (m *transactionMerger) addKey(key []byte, stored storedRow) {
	if m.writerIDs == nil {
		m.writerIDs = map[string]uint32{}
	}
	m.writerIDs[string(key)], m.endLSN = stored.writerID, max(m.endLSN, stored.readLSN)
}

// removeKey takes a key of which the current transaction has the whole row or the delete.
func (m *transactionMerger) removeKey(key []byte) { delete(m.writerIDs, string(key)) }

// removeKeyOfWriter is removeKey, if the last lookup of key found the row of transactionID.
func (m *transactionMerger) removeKeyOfWriter(key []byte, transactionID uint32) {
	if m.writerIDs[string(key)] == transactionID {
		m.removeKey(key)
	}
}

// continuesAfter reports whether the transaction that commits at commitLSN has to be merged with the next one.
func (m *transactionMerger) continuesAfter(commitLSN pglogrepl.LSN) bool {
	return len(m.writerIDs) > 0 && commitLSN < m.endLSN
}
