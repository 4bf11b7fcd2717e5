package source

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// rangesQuery lists the sequences that a column in the schemas $1 owns, or calls in its default.
const rangesQuery = `SELECT DISTINCT nspname::text, relname::text, attname::text, seqmin, seqmax, seqrelid, c.oid
	FROM (
		SELECT objid, refobjid, refobjsubid FROM pg_depend
			WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
		UNION ALL SELECT refobjid, adrelid, adnum FROM pg_depend JOIN pg_attrdef d ON d.oid = objid
			WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass) uses(sequence, relation, number)
	JOIN pg_sequence ON seqrelid = sequence JOIN pg_attribute ON (attrelid, attnum) = (relation, number)
	JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = ANY($1)`

// writeLocksQuery lists the relations on which each transaction has the lock that an INSERT takes on its table, and nextval
// on its sequence. Both last until the transaction ends. During PREPARE TRANSACTION only some have a pid.
const writeLocksQuery = `SELECT virtualtransaction, coalesce(max(pid), 0), array_agg(relation) FROM pg_locks
	WHERE locktype = 'relation' AND mode = 'RowExclusiveLock' AND granted
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) GROUP BY 1`

// SequenceRange has the values that a side's sequence gives a column.
type SequenceRange struct {
	Schema, Table, Column string
	Minimum, Maximum      int64
	OID, TableOID         uint32
}

// Transaction identifies an open transaction of a server.
type Transaction struct {
	VirtualID string
	ProcessID uint32
}

type writeLocks struct {
	Transaction
	RelationOIDs []uint32
}

func (s *Source) readRanges(schemas []string) (map[[2]string][]SequenceRange, error) {
	ranges, err := queryRows[SequenceRange](s, rangesQuery, schemas)
	byColumn := map[[2]string][]SequenceRange{}
	for _, values := range ranges {
		column := [2]string{values.Table, values.Column}
		byColumn[column] = append(byColumn[column], values)
	}
	return byColumn, err
}

// ReadLastValue returns nil for a sequence that has issued no value.
func (s *Source) ReadLastValue(sequenceOID uint32) (value *int64, err error) {
	err = s.runQueries(func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, "SELECT pg_sequence_last_value($1::oid)", sequenceOID).Scan(&value)
	})
	return value, err
}

func (s *Source) readWriteLocks() ([]writeLocks, error) {
	return queryRows[writeLocks](s, writeLocksQuery)
}

// ListOpenInserts returns the open transactions that may have inserted a value of sequence.
func (s *Source) ListOpenInserts(sequence SequenceRange) (inserts []Transaction, err error) {
	transactions, err := s.writeLockReads.awaitRead()
	for _, locks := range transactions {
		if slices.Contains(locks.RelationOIDs, sequence.OID) && slices.Contains(locks.RelationOIDs, sequence.TableOID) {
			inserts = append(inserts, locks.Transaction)
		}
	}
	return inserts, err
}
