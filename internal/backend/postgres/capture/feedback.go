package capture

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// Sinks that keep up leave fewer than usualAnchorCount anchors above the retained position.
const usualAnchorCount, maxAnchorCount = 5, 4096

// anchor is a point from which decoding can start: a marker's commit, and the position before its records.
type anchor struct {
	lsn      pglogrepl.LSN
	position uint64
}

// slotFeedback moves a log's start_lsn, past which the slot does not advance.
type slotFeedback struct {
	progress *progressReporter
	// anchors are above start_lsn, and in log order.
	anchors []anchor
}

// awaitStandbys commits, and waits for the standbys, if the server can take the reader for one.
const awaitStandbys = `SELECT set_config('synchronous_commit', 'on', true),
	pg_logical_emit_message(true, 'tablesplit', '')
	WHERE current_setting('synchronous_standby_names') ~* ('\*|' || current_setting('application_name'))`

// retentionStartQuery selects the LSN below which no WAL is retained for a sink, given the LSN $1 of the last anchor.
// It is 0 until the slot retains half of the server's limit. At the limit the server would invalidate the slot,
// and the current sinks would miss changes too.
const retentionStartQuery = `SELECT coalesce(min((pg_current_wal_lsn() - '0/0')::int8 - size / 32), 0)
	FROM pg_size_bytes(current_setting('max_slot_wal_keep_size')) size, pg_replication_slots
	WHERE slot_name = {slot_name} AND size > 0 AND $1::int8 - (restart_lsn - '0/0') > size / 2`

// addAnchor keeps the anchors bounded by dropping every other one.
func (f *slotFeedback) addAnchor(added anchor) {
	if len(f.anchors) == maxAnchorCount {
		for i := range maxAnchorCount / 2 {
			f.anchors[i] = f.anchors[2*i]
		}
		f.anchors = f.anchors[:maxAnchorCount/2]
	}
	f.anchors = append(f.anchors, added)
}

// storeAnchor makes start_lsn the last anchor through the retained position or retentionStartQuery.
// It stays before any commit that is not visible, so that the next reader finds that one too.
func (f *slotFeedback) storeAnchor(ctx context.Context, retained uint64) (hasMoved bool, err error) {
	if len(f.anchors) == 0 && !f.progress.hasUnseenCommits() {
		return false, nil
	}
	head := f.progress.head
	visible, err := f.progress.findVisibleLimit(ctx)
	var retentionStart pglogrepl.LSN
	if last := len(f.anchors) - 1; err == nil && last >= 0 && f.anchors[last].position > retained &&
		(last >= usualAnchorCount || f.anchors[0].position > retained) {
		retentionStart, err = findRetentionStart(ctx, head, f.anchors[last].lsn)
	}
	count := slices.IndexFunc(f.anchors, func(candidate anchor) bool {
		return candidate.position > visible || candidate.position > retained && candidate.lsn >= retentionStart
	})
	if count < 0 {
		count = len(f.anchors)
	}
	if err != nil || count == 0 {
		return false, err
	}
	batch := &pgx.Batch{}
	batch.Queue(head.Store.Expand(advanceStart+" AND numbering::text = $2"),
		f.anchors[count-1].lsn.String(), f.progress.numberingID)
	batch.Queue(awaitStandbys)
	f.anchors = slices.Delete(f.anchors, 0, count)
	return true, head.Connect(ctx, func(connection *pgx.Conn) error { return connection.SendBatch(ctx, batch).Close() })
}

// findRetentionStart returns the result of retentionStartQuery.
func findRetentionStart(ctx context.Context, head meta.LogHead, anchorLSN pglogrepl.LSN) (pglogrepl.LSN, error) {
	var start int64
	err := head.Connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, head.Store.Expand(retentionStartQuery), int64(anchorLSN)).Scan(&start)
	})
	return pglogrepl.LSN(max(start, 0)), err
}

// sendStatus confirms the slot at confirmed, unless that is 0. The server replays from the commit there.
//
// The server counts a replication connection as a standby if synchronous_standby_names matches its name, as * does, and
// its last status has a flush position. So the status has none, except for the instant in which it moves the slot. The
// real standbys have the WAL up to there by then, and the other two positions release no commit.
func sendStatus(connection io.Writer, received, confirmed pglogrepl.LSN, requestsReply bool) (err error) {
	const lowestLSN = 1
	var messages []byte
	if confirmed != 0 {
		messages, err = encodeStatus(lowestLSN, confirmed, lowestLSN, false).Encode(messages)
	}
	if err == nil {
		messages, err = encodeStatus(received, 0, 0, requestsReply).Encode(messages)
	}
	if err == nil {
		_, err = connection.Write(messages)
	}
	return err
}

// encodeStatus exists because pglogrepl replaces a flush position of 0 with the write position.
func encodeStatus(write, flush, apply pglogrepl.LSN, requestsReply bool) *pgproto3.CopyData {
	clock := time.Since(time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)).Microseconds()
	data, _ := binary.Append([]byte{pglogrepl.StandbyStatusUpdateByteID}, binary.BigEndian, struct {
		Write, Flush, Apply pglogrepl.LSN
		Clock               int64
		RequestsReply       bool
	}{write, flush, apply, clock, requestsReply}) // A struct of fixed size cannot fail.
	return &pgproto3.CopyData{Data: data}
}
