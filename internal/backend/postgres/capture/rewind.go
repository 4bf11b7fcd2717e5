package capture

import (
	"cmp"
	"context"
	_ "embed"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

//go:embed rewind.sql
var RewindScript string

// cursorSet has the cursors with which the sinks have connected to the log's reader. It is safe for concurrent use.
//
// A server can lose commits without a restart, as when a running machine is reverted to a snapshot, and its log then
// does not jump. ReserveCursor recognizes a cursor from the lost history, unless a reader of an earlier release issued
// it. Such a cursor is above the head, or else nearly always among the positions that a later marker skips.
type cursorSet struct {
	mutex     sync.Mutex
	positions []uint64
}

func (c *cursorSet) addCursor(position uint64) {
	const maxCursorCount = 2 * change.MaxShardCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index, isKnown := slices.BinarySearch(c.positions, position); !isKnown {
		c.positions = slices.Insert(c.positions, index, position)
		c.positions = c.positions[max(0, len(c.positions)-maxCursorCount):]
	}
}

func (c *cursorSet) clearCursors() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.positions = nil
}

func (c *cursorSet) hasCursorWithin(skipped meta.Jump) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, _ := slices.BinarySearch(c.positions, skipped.Start+1)
	return index < len(c.positions) && c.positions[index] < skipped.End
}

// CheckCursor implements change.DecodedLog.
func (l *LogTailer) CheckCursor(ctx context.Context, position, head uint64) error {
	s := l.Store
	l.Slot.cursors.addCursor(position)
	if position <= head {
		return nil
	}
	status, err := meta.LogHead{Store: s, Pool: s.Pools.Sink}.ReadStatus(ctx)
	if conn.IsDefinitionChange(err) {
		return nil // The store is not installed.
	} else if err != nil || status.IsExact || position <= status.LastPosition {
		return err
	}
	return s.ContinueAbove(ctx, nil, nil, position)
}

// ReserveCursor implements change.DecodedLog.
func (l *LogTailer) ReserveCursor(ctx context.Context, next change.Cursor, issued []change.Cursor) error {
	s := l.Store
	terms, positions := make([]uint64, len(issued)), make([]uint64, len(issued))
	for i, cursor := range issued {
		terms[i], positions[i] = cursor.ReaderTerm, cursor.Position
	}
	var isReserved bool
	err := l.Slot.getHead().Connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, s.Expand("SELECT {meta}.reserve_cursor($1, $2, $3, $4)"),
			next.ReaderTerm, next.Position, terms, positions).Scan(&isReserved)
	})
	if conn.IsDefinitionChange(err) {
		return nil // The store is not installed.
	} else if err != nil || isReserved {
		return err
	}
	return failure.New(failure.Unavailable, "the server of %s has lost commits without a restart; the sinks will be repaired", s.Name)
}

// requireStartInLog makes the log continue above a tail's start. A history that the server has lost can have had jumps
// of its own, and so be above the jump of the restored server. The session would reserve that position as a sink's, and
// skip every change below it.
func (l *LogTailer) requireStartInLog(ctx context.Context, after uint64) error {
	s := l.Store
	head := l.Slot.getHead()
	if _, err := readNumbering(ctx, head); err != nil {
		return err
	}
	status, err := head.ReadStatus(ctx)
	if err != nil || after <= status.LastPosition {
		return err
	}
	l.Slot.cursors.addCursor(after)
	return cmp.Or(s.ContinueAbove(ctx, nil, nil, after), newRenumberedError(head))
}
