package generated

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	writerCount       = 3
	accountsPerWriter = 6
	// Each writer has its own numbers and codes, and moves them between its accounts. The ranges are small,
	// so that a value is reused on another shard while its release is still in the stream.
	numbersPerWriter = 150
	codesPerWriter   = 40
	// Numbers below permanentRowCount belong to one row per account that is never deleted or given another key.
	permanentRowCount = writerCount * accountsPerWriter
)

// rowState is what SQL shows of a row.
type rowState struct {
	code *int
	// digest covers the text of the whole row.
	digest string
}

// account is a shard key value, with its rows by number as of its last commit.
type account struct {
	key  string
	rows map[int]rowState
}

type querier interface {
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
}

func (a *account) readRows(ctx context.Context, database querier, t *table) (map[int]rowState, error) {
	query := t.expandName("SELECT number, code, md5(ROW(whole.*)::text) FROM @ whole WHERE account = ")
	result, _ := database.Query(ctx, query+quoteLiteral(a.key))
	rows := map[int]rowState{}
	var number int
	var row rowState
	_, err := pgx.ForEachRow(result, []any{&number, &row.code, &row.digest}, func() error {
		if _, isRepeated := rows[number]; isRepeated {
			return fmt.Errorf("account %q has two rows with number %d", a.key, number)
		}
		rows[number] = row
		return nil
	})
	return rows, err
}

// differenceError says that a table does not have the last committed version of a row.
type differenceError struct {
	account          string
	number           int
	actual, expected string
}

func (e *differenceError) Error() string {
	return fmt.Sprintf("row %d of account %q has digest %q, expected %q", e.number, e.account, e.actual, e.expected)
}

// checkRows returns an error unless database has exactly the account's committed rows.
func (a *account) checkRows(ctx context.Context, database querier, t *table) error {
	actual, err := a.readRows(ctx, database, t)
	if err != nil {
		return err
	}
	for _, number := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(a.rows)) {
		if actual[number].digest != a.rows[number].digest {
			return &differenceError{a.key, number, actual[number].digest, a.rows[number].digest}
		}
	}
	return nil
}

// writer is the only client of its accounts, so it knows their rows, and its history has no duplicate at any time.
type writer struct {
	index    int
	table    *table
	random   *rand.Rand
	router   *pgroute.Router
	accounts []*account
}

var errRolledBack = errors.New("the application rolls the transaction back")

// runTransaction checks an account's rows on its write side, and changes them. It reports whether it has committed.
// movesRows allows a change of the shard key, which needs one write side for all accounts.
func (w *writer) runTransaction(ctx context.Context, movesRows bool) (bool, error) {
	own, other := pickElement(w.random, w.accounts), pickElement(w.random, w.accounts)
	if !movesRows {
		other = own
	}
	ownRows, otherRows := own.rows, other.rows
	var statement string
	err := w.router.RunTransaction(ctx, own.key, func(tx pgx.Tx) (err error) {
		if err := own.checkRows(ctx, tx, w.table); err != nil {
			return fmt.Errorf("the write side, database %s: %w", tx.Conn().Config().Database, err)
		}
		for range 1 + w.random.IntN(3) {
			statement = w.table.expandName(w.generateStatement(own, other))
			if w.random.IntN(12) == 0 {
				statement = "SAVEPOINT undone; " + statement + "; ROLLBACK TO undone"
			}
			if _, err := tx.Exec(ctx, statement); err != nil {
				return err
			}
			for _, changed := range slices.Compact([]*account{own, other}) {
				if changed.rows, err = changed.readRows(ctx, tx, w.table); err != nil {
					return err
				}
			}
		}
		if w.random.IntN(15) == 0 {
			return errRolledBack
		}
		return nil
	})
	if err == nil {
		return true, nil
	}
	own.rows, other.rows = ownRows, otherRows
	if errors.Is(err, errRolledBack) || !movesRows && isConflictWithLaggingRow(err) {
		return false, nil
	}
	return false, fmt.Errorf("%w; the last statement was: %.600s", err, statement)
}

// isConflictWithLaggingRow reports whether the total table may have refused a value that a shard has just released.
func isConflictWithLaggingRow(err error) bool {
	const uniqueViolation, exclusionViolation, deadlockDetected = "23505", "23P01", "40P01"
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError &&
		slices.Contains([]string{uniqueViolation, exclusionViolation, deadlockDetected}, serverError.Code)
}

// findUnused returns a number that no row has, or -1, and SQL for a code that no row has, which may be NULL.
func (w *writer) findUnused() (number int, code string) {
	isUsedNumber, isUsedCode := map[int]bool{}, map[int]bool{}
	for _, owned := range w.accounts {
		for number, row := range owned.rows {
			isUsedNumber[number] = true
			if row.code != nil {
				isUsedCode[*row.code] = true
			}
		}
	}
	pickUnused := func(count int, isUsed map[int]bool) int {
		for _, offset := range w.random.Perm(count) {
			if value := permanentRowCount + w.index*count + offset; !isUsed[value] {
				return value
			}
		}
		return -1
	}
	number = pickUnused(numbersPerWriter, isUsedNumber)
	return number, fmt.Sprintf("nullif(%d, -1)", pickUnused(codesPerWriter, isUsedCode))
}

func formatCode(code *int) string {
	if code == nil {
		return "NULL::int"
	}
	return fmt.Sprint(*code)
}

// generateStatement returns SQL that changes the rows of own, and may move one to other.
func (w *writer) generateStatement(own, other *account) string {
	numbers := slices.Sorted(maps.Keys(own.rows))
	first, second := pickElement(w.random, numbers), pickElement(w.random, numbers)
	firstCode, secondCode := formatCode(own.rows[first].code), formatCode(own.rows[second].code)
	unusedNumber, unusedCode := w.findUnused()
	ofAccount := " WHERE account = " + quoteLiteral(own.key)
	updateAll := func(assignment string) string {
		return "UPDATE @ SET revision = revision + 1, " + assignment + ofAccount
	}
	update := func(number int, assignment string) string {
		return fmt.Sprint(updateAll(assignment), " AND number = ", number)
	}
	deleteFirst := fmt.Sprint("DELETE FROM @", ofAccount, " AND number = ", first)
	column := pickElement(w.random, w.table.valueColumns)
	isRemovable := first >= permanentRowCount

	switch kind := w.random.IntN(18); {
	case kind < 3 && unusedNumber >= 0:
		return w.table.buildInsert(w.random, quoteLiteral(own.key), unusedNumber, unusedCode)
	case kind < 5 && isRemovable:
		return deleteFirst
	case kind == 5 && isRemovable:
		return deleteFirst + "; " + w.table.buildInsert(w.random, quoteLiteral(own.key), first, firstCode)
	case kind == 6 && isRemovable && unusedNumber >= 0:
		return update(first, w.table.buildKeyAssignments(fmt.Sprint(unusedNumber)))
	case kind == 7 && isRemovable:
		return update(first, "account = "+quoteLiteral(other.key))
	case kind == 8:
		return update(first, "code = NULL")
	case kind == 9, kind == 10:
		return update(first, "code = "+unusedCode)
	case kind == 11:
		return update(first, "code = NULL") + "; " + update(second, "code = "+firstCode) + "; " +
			update(first, "code = "+secondCode)
	case kind == 12 && !w.table.hasImmediateConstraint:
		rotation := "code = CASE number"
		for i, number := range numbers {
			rotation += fmt.Sprintf(" WHEN %d THEN %s", number, formatCode(own.rows[numbers[(i+1)%len(numbers)]].code))
		}
		return updateAll(rotation + " END")
	case kind == 13:
		return update(first, "document = "+w.table.generateDocument(w.random))
	case kind == 14 && w.table.hasDeferrableKey && isRemovable && second >= permanentRowCount:
		// The "nulls not distinct" index covers number, and is not deferrable.
		if w.table.hasImmediateConstraint && (own.rows[first].code == nil || own.rows[second].code == nil) {
			return update(first, "code = "+unusedCode)
		}
		exchanged := fmt.Sprint(first+second, " - number")
		return fmt.Sprintf("%s AND number IN (%d, %d)", updateAll(w.table.buildKeyAssignments(exchanged)), first, second)
	case kind == 15:
		return updateAll(column.quotedName + " = " + column.generateValue(w.random))
	default:
		return update(first, column.quotedName+" = "+column.generateValue(w.random))
	}
}
