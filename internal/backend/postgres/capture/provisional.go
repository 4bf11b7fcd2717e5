package capture

import (
	"context"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// maxProvisionalBytes bounds the pages that wait. A reader that lags by more costs a repair.
const maxProvisionalBytes = 128 << 20

// provisionalRecord is a put whose TOAST values were read from a row with another xmin than the put's transaction.
type provisionalRecord struct {
	key string
	// update is the change as the WAL has it.
	update pgtable.Change
	// readLSN is the end of the WAL after the read, and so follows the commit of the row's writer.
	readLSN      pglogrepl.LSN
	position     uint64
	isSuperseded bool
}

// provisionalQueue holds pages back until their provisional records are known to be right.
//
// The row's writer is a subtransaction of the put, or a later transaction that changed only TOAST values, and neither
// pgoutput nor SQL says which. A later transaction is in the log before readLSN, and its change supersedes the record.
// If the log reaches readLSN without one, the values are the put's own.
type provisionalQueue struct {
	head meta.LogHead
	emit func(change.Page) error

	// records are in log order. undecided has, by key, those that are neither confirmed nor superseded.
	records   []*provisionalRecord
	undecided map[string]*provisionalRecord
	pages     []change.Page
	pageBytes int
	// needsCommit is true until a commit has been requested after the last read.
	needsCommit bool
}

// add registers the put that the pager has added at position.
func (q *provisionalQueue) add(update pgtable.Change, position uint64, readLSN pglogrepl.LSN) {
	if q.undecided == nil {
		q.undecided = map[string]*provisionalRecord{}
	}
	record := &provisionalRecord{key: string(update.Key), update: update, readLSN: readLSN, position: position}
	q.records, q.undecided[record.key], q.needsCommit = append(q.records, record), record, true
}

func (q *provisionalQueue) hasUndecided() bool { return len(q.undecided) > 0 }

func (q *provisionalQueue) isUndecided(row pgtable.Change) bool {
	return q.undecided[string(row.Key)] != nil
}

// supersede takes the store's own changes, before they get records.
func (q *provisionalQueue) supersede(changes []pgtable.Change) {
	for i := range changes {
		if record := q.undecided[string(changes[i].Key)]; record != nil {
			record.isSuperseded = true
			delete(q.undecided, record.key)
		}
	}
}

// confirmBefore takes the commit of a transaction that the log has reached, and emits the pages that this decides.
func (q *provisionalQueue) confirmBefore(commitLSN pglogrepl.LSN) error {
	for _, record := range q.records {
		if record.readLSN > commitLSN {
			break
		}
		if q.undecided[record.key] == record {
			delete(q.undecided, record.key)
		}
	}
	return q.emitDecided()
}

// requestCommit makes a quiet log reach the last readLSN.
func (q *provisionalQueue) requestCommit(ctx context.Context) error {
	if !q.needsCommit {
		return nil
	}
	q.needsCommit = false
	return q.head.Execute(ctx,
		"SELECT set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'tablesplit', '')")
}

func (q *provisionalQueue) addPage(ctx context.Context, page change.Page) error {
	if len(q.records) == 0 {
		return q.emit(page)
	}
	q.pages, q.pageBytes = append(q.pages, page), q.pageBytes+countPageBytes(page)
	if err := q.emitDecided(); err != nil || q.pageBytes <= maxProvisionalBytes {
		return err
	}
	if err := q.head.Execute(ctx, "SELECT {meta}.drop_slot()"); err != nil {
		return err
	}
	return failure.New(failure.Truncated, "the log of %s lacks TOAST values of updates under a savepoint, "+
		"and its reader is too far behind to take them from the table", q.head.Store.Name)
}

func countPageBytes(page change.Page) (byteCount int) {
	for i := range page.Records {
		byteCount += countRecordBytes(&page.Records[i])
	}
	return byteCount
}

func (q *provisionalQueue) emitDecided() error {
	for len(q.pages) > 0 {
		page := q.pages[0]
		superseded, count := map[uint64]pgtable.Change{}, 0
		for ; count < len(q.records) && q.records[count].position <= page.Through; count++ {
			record := q.records[count]
			if q.undecided[record.key] == record {
				return nil
			}
			if record.isSuperseded {
				superseded[record.position] = record.update
			}
		}
		q.records, q.pages = slices.Delete(q.records, 0, count), slices.Delete(q.pages, 0, 1)
		q.pageBytes -= countPageBytes(page)
		for i := range page.Records {
			if update, isSuperseded := superseded[page.Records[i].Position]; isSuperseded {
				setPartialUpdate(&page.Records[i], update)
			}
		}
		if err := q.emit(page); err != nil {
			return err
		}
	}
	return nil
}
