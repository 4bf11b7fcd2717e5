package transfer

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// maxPostponedBytes bounds the memory of postponedRows, in which each row takes postponedRowBytes beside its data.
const maxPostponedBytes, postponedRowBytes = 256 << 20, 1 << 10

// batchRowBytes allows for what a row takes in a request beside its data.
const batchRowBytes = 64

// postponedRows holds the rows that reference an absent row of the table, which a later line can still provide.
type postponedRows struct {
	writers *writerSet
	// describeTable is ImportOptions.DescribeTable.
	describeTable func() change.TableDescription
	// hasRow is ImportOptions.HasRow.
	hasRow func(ctx context.Context, key []byte) (bool, error)
	// rows is in input order.
	rows      []*postponedRow
	byteCount int
	// savedLines maps the key of each of rows to the last line that is saved with that key, or 0.
	savedLines map[string]int
}

type postponedRow struct {
	client.EncodedRow
	line int
	// err is from the last attempt to save the row alone, or before that from its batch. It is nil once it is saved.
	err error
}

func (r *postponedRow) measureBytes() int { return len(r.Key) + len(r.Value) + postponedRowBytes }

func (p *postponedRows) addRow(row client.EncodedRow, line int, err error) {
	// The row's block is reused.
	row.Key, row.Value = slices.Clone(row.Key), slices.Clone(row.Value)
	index, _ := slices.BinarySearchFunc(p.rows, line, func(other *postponedRow, line int) int { return other.line - line })
	p.rows = slices.Insert(p.rows, index, &postponedRow{row, line, err})
	p.byteCount += p.rows[index].measureBytes()
	if _, isKnown := p.savedLines[string(row.Key)]; !isKnown {
		p.savedLines[string(row.Key)] = 0
	}
}

// addSelectedRows postpones the rows whose index is in isSelected, and returns the others.
func (p *postponedRows) addSelectedRows(
	rows []client.EncodedRow, lines []int, isSelected map[int]bool, err error,
) (otherRows []client.EncodedRow, otherLines []int) {
	for index, row := range rows {
		if isSelected[index] {
			p.addRow(row, lines[index], err)
		} else {
			otherRows, otherLines = append(otherRows, row), append(otherLines, lines[index])
		}
	}
	return otherRows, otherLines
}

func (p *postponedRows) recordSavedRows(rows []client.EncodedRow, lines []int) {
	for i, row := range rows {
		if line, isKnown := p.savedLines[string(row.Key)]; isKnown {
			p.savedLines[string(row.Key)] = max(line, lines[i])
		}
	}
}

// isSettled reports whether row, or a later one with its key, is saved.
func (p *postponedRows) isSettled(row *postponedRow) bool {
	return p.savedLines[string(row.Key)] >= row.line
}

// listPending drops the settled rows, and returns the others. A row that a later one has replaced counts as saved.
func (p *postponedRows) listPending() []*postponedRow {
	for _, row := range p.rows {
		if !p.isSettled(row) {
			continue
		}
		p.byteCount -= row.measureBytes()
		if row.err != nil {
			p.writers.savedRowCount.Add(1)
		}
	}
	p.rows = slices.DeleteFunc(p.rows, p.isSettled)
	return p.rows
}

func splitPostponedRows(postponed []*postponedRow) (rows []client.EncodedRow, lines []int) {
	for _, row := range postponed {
		rows, lines = append(rows, row.EncodedRow), append(lines, row.line)
	}
	return rows, lines
}

func (p *postponedRows) putRows(ctx context.Context, postponed []*postponedRow) error {
	// In a batch, the last row with a key wins.
	postponed = slices.SortedFunc(slices.Values(postponed), func(a, b *postponedRow) int { return a.line - b.line })
	rows, lines := splitPostponedRows(postponed)
	_, unsavedLines, err := p.writers.putRows(ctx, rows, lines)
	for _, row := range postponed {
		if _, isUnsaved := slices.BinarySearch(unsavedLines, row.line); !isUnsaved {
			row.err = nil
		}
	}
	return err
}

// saveBackward bisects postponed, and saves the later half first, because that has the referenced rows.
func (p *postponedRows) saveBackward(ctx context.Context, postponed []*postponedRow) error {
	postponed = slices.DeleteFunc(slices.Clone(postponed), p.isSettled)
	if len(postponed) == 0 {
		return nil
	}
	if rows, _ := splitPostponedRows(postponed); measureBatch(rows) == len(rows) {
		if err := p.putRows(ctx, postponed); !isRejection(err) {
			return err
		} else if len(postponed) == 1 {
			postponed[0].err = err
			return nil
		}
	}
	half := len(postponed) / 2
	if err := p.saveBackward(ctx, postponed[half:]); err != nil {
		return err
	}
	return p.saveBackward(ctx, postponed[:half])
}

// saveCycles saves the rows that reference each other, and so are valid only together. The store's message names the
// absent key, so the rows that have the batch's message when alone are those that the batch must leave out.
func (p *postponedRows) saveCycles(ctx context.Context, postponed []*postponedRow, attemptCount int) error {
	postponed = slices.Clone(postponed)
	removeRows := func(message string) {
		postponed = slices.DeleteFunc(postponed, func(row *postponedRow) bool {
			return p.isSettled(row) || failure.DescribeMissingReference(row.err) == message
		})
	}
	removeRows("")
	for sentCount := 0; len(postponed) > 1 && len(postponed) != sentCount && attemptCount > 0; attemptCount-- {
		err := p.putRows(ctx, postponed)
		if !isRejection(err) {
			return err
		}
		sentCount = len(postponed)
		removeRows(failure.DescribeMissingReference(err))
	}
	return nil
}

// sortRows returns the pending rows with the referenced ones last, as far as the table's foreign keys are known.
func (p *postponedRows) sortRows() []*postponedRow {
	if p.describeTable == nil {
		return p.rows
	}
	return sortByReferences(p.writers.destination.Schema(), p.describeTable().SelfReferences, p.rows)
}

// retryRows saves the rows whose references have become valid.
func (p *postponedRows) retryRows(ctx context.Context) error {
	// One batch of all rows needs no order, and may have cycles of any length.
	const wholeBatchAttemptCount = 16
	if pending := p.listPending(); p.byteCount-len(pending)*(postponedRowBytes-batchRowBytes) <= client.MaxBatchBytes {
		if err := p.saveCycles(ctx, pending, wholeBatchAttemptCount); err != nil {
			return err
		}
	}
	for previousCount := 0; len(p.listPending()) != previousCount; {
		previousCount = len(p.rows)
		if err := p.saveBackward(ctx, p.sortRows()); err != nil {
			return err
		}
		if len(p.listPending()) < previousCount {
			continue
		}
		for postponed := range slices.Chunk(p.rows, maxBatchRowCount) {
			if err := p.saveCycles(ctx, postponed, len(postponed)); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushRows saves the valid rows, and reports the first others as bad rows until at most keptBytes are pending.
func (p *postponedRows) flushRows(ctx context.Context, keptBytes int) error {
	if err := p.retryRows(ctx); err != nil {
		return err
	}
	for ; p.byteCount > keptBytes; p.rows = p.rows[1:] {
		if err := p.writers.rejectRow(p.rows[0].line, p.rows[0].err); err != nil {
			return err
		}
		p.byteCount -= p.rows[0].measureBytes()
	}
	clear(p.savedLines)
	for _, row := range p.rows {
		p.savedLines[string(row.Key)] = 0
	}
	return nil
}

// finishImport runs after the writers have ended. If the import has stopped early, a row that stays pending is no bad
// row, because an unread line can have the row that it references.
func (p *postponedRows) finishImport(ctx context.Context, isInputRead bool) error {
	if badRow := p.writers.rejectedRow; badRow != nil {
		p.rows = slices.DeleteFunc(p.rows, func(row *postponedRow) bool { return row.line > badRow.Line })
	}
	if !isInputRead || p.writers.rejectedRow != nil {
		return p.retryRows(ctx)
	}
	if err := p.flushRows(ctx, 0); p.writers.rejectedRow == nil {
		return err
	}
	return nil
}
