package seqrange

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A large sequence issues its values within the block that follows its last recorded value. A block is a fixed part of
// the remaining values, so it has at least 2^30, and a thousand of them use under two thirds of a range.
const blockPartCount = 1024

// GetRemainingValues returns the values from the sequence's last one on.
func GetRemainingValues(sequence pgddl.Sequence) pgddl.SequenceRange {
	return pgddl.SequenceRange{First: sequence.LastValue, Last: sequence.Maximum}
}

func isLarge(sequence pgddl.Sequence) bool {
	return countValues(sequence, GetRemainingValues(sequence)) >= catalog.MinLargeValueCount
}

func getBlockLength(sequence pgddl.Sequence, remaining pgddl.SequenceRange) int64 {
	return countValues(sequence, remaining) / blockPartCount * sequence.Increment
}

// HasBlocks reports whether the sequence can skip a block at any restart. It must be large, and must not fill a
// partition key, because the next block may have no partition.
func HasBlocks(ctx context.Context, s *meta.Store, sequence pgddl.Sequence) (hasBlocks bool, err error) {
	if !isLarge(sequence) {
		return false, nil
	}
	// A partitioned table has an internal dependency on each column that its key uses.
	query := `SELECT NOT EXISTS (SELECT FROM pg_partition_tree($1::text::regclass)
		JOIN pg_attribute ON attrelid = relid AND attname = $2
		JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = relid AND objsubid = attnum AND deptype = 'i')`
	table := pgtable.Quote(s.Options.SchemaName, sequence.Table.Name)
	err = s.Pools.Connect(ctx, s.Pools.Application, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, table, sequence.Column.Name).Scan(&hasBlocks)
	})
	return hasBlocks, err
}

// IsRecordOutdated reports whether a large sequence has used an eighth of the block after recordedValue.
func IsRecordOutdated(sequence pgddl.Sequence, recordedValue int64) bool {
	return sequence.Increment > 0 && isLarge(sequence) &&
		sequence.LastValue-recordedValue > getBlockLength(sequence, GetRemainingValues(sequence))/8
}

// FindUnusedBlock returns the first value after the blocks of the sequence's own value, of recordedValue and of the
// checkpoints in peers. Without hasBothRecords, the record that did not answer may have a later block, so a random
// margin follows.
func FindUnusedBlock(
	ctx context.Context, sequence pgddl.Sequence, recordedValue int64, hasBothRecords bool, peers []*meta.Store,
) (int64, error) {
	own := GetRemainingValues(sequence)
	if recordedValue <= own.Last {
		own.First = max(own.First, recordedValue)
	}
	remaining := own
	var mutex sync.Mutex
	err := meta.ForEachStore(peers, func(_ int, peer *meta.Store) error {
		found := own
		err := skipCheckpointedValues(ctx, peer, sequence, &found)
		mutex.Lock()
		defer mutex.Unlock()
		remaining.First = max(remaining.First, found.First)
		return err
	})
	if err != nil {
		return 0, err
	}
	remaining.First += getBlockLength(sequence, remaining)
	if !hasBothRecords {
		remaining = skipMargin(sequence, remaining, marginPartCount)
	}
	return remaining.First, nil
}
