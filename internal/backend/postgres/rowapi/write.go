package rowapi

import (
	"context"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// request is an application's write, or one row of a batch.
type request struct {
	change.Write
	shard  int
	result change.WriteResult
	err    error
	// omissionHash is the result of hashOmissions.
	omissionHash uint64
	// recordNumber is 1 plus the index of the request's log record, or 0 if it adds none.
	recordNumber int
	// needsWaiter means that the request's own statement met a lock, and so would delay any group that it joins.
	needsWaiter bool
	// hasMetLock means that an earlier attempt has ended with errRowLocked.
	hasMetLock bool
	// hasRunningBatch means that the request is a cancellation, and that a batch of its session is in a transaction.
	hasRunningBatch bool
	// insertRaceCount is the number of calls of hasLostInsertRace.
	insertRaceCount int
	// catchUpTicket is the result of fence.FindCatchUpTicket for an earlier attempt, in the first request of a batch.
	catchUpTicket string
	// rejection, unless nil, is why the table has refused the request. The next transaction only writes its receipt.
	rejection error
}

// errRowLocked holds a request whose row another transaction has locked, or has just replaced.
var errRowLocked = meta.HeldError{
	Cause:   failure.NewRowUnavailable("another transaction holds a lock that the write needs"),
	Timeout: 2 * time.Second,
}

const (
	// rowLockTimeout is how long a request waits for its row at a time, outside its lane.
	rowLockTimeout = 250 * time.Millisecond
	// writeLockTimeout is how long a lane's statements wait for anything else, such as a unique value in an open
	// transaction.
	writeLockTimeout = 50 * time.Millisecond
	resetLockTimeout = "SET LOCAL lock_timeout TO DEFAULT"
)

// writeGroup is the requests that commit in one transaction.
type writeGroup struct {
	*meta.Binding
	store     *meta.Store
	requests  []*request
	latencies *latencyWindow
	// lockKey serializes the transactions that could have the same request.
	lockKey int32
	// isBatch means that the requests share one request id, and are applied all or none.
	isBatch bool
	// waitsForRows means that the group waits for its rows before it takes lockKey. Otherwise it skips
	// locked rows.
	waitsForRows bool
	// isIsolated means that the group is one request, which runs beside others of its lane. See isolatedQueue.
	isIsolated bool
	// isRepeated means that the previous call of commit has failed with an error of mayPassOnRetry.
	isRepeated bool
	// expectsUserCode means that the transaction is begun for the user's code. userSettings is nil otherwise.
	expectsUserCode bool
	userSettings    *conn.UserSettings
	// awaitsApplication is true while the statement in progress can wait only for a lock of the application's.
	awaitsApplication bool

	owners          *[]meta.OwnerRow
	values          map[string][]byte
	live            *meta.LiveRows
	receipts        meta.ReceiptMap
	versionsImports bool
	triggers        triggerStatus

	// segments has the applied requests' changes in order. The keys within a segment are distinct.
	segments    [][]rowChange
	segmentKeys map[string]bool

	records []change.Record
	// hasRetry means that a request gets its result from a receipt.
	hasRetry bool
	// lastRecords has the index of the last record that changes each key.
	lastRecords map[string]int
}

// isIndivisible reports whether the group is one call of an application.
func (g *writeGroup) isIndivisible() bool { return g.isBatch || len(g.requests) == 1 }

// commit applies the group in three round trips: one locks and reads, one writes and reads the result, and one commits.
func (g *writeGroup) commit(ctx context.Context) error {
	isSent := false
	err := g.store.Binder.ConnectRowAPI(ctx, func(connection *pgx.Conn, bound *meta.Binding) (err error) {
		g.Binding, g.awaitsApplication, g.segments, g.triggers = bound, false, nil, triggerStatus{hasUserCode: g.expectsUserCode}
		if g.expectsUserCode {
			if g.userSettings, err = g.store.Pools.GetUserSettings(ctx, connection); err != nil {
				return err
			}
		}
		if err = g.lockAndRead(ctx, connection); g.triggers.hasUserCode && !g.expectsUserCode && !conn.IsConnectionError(err) {
			return errHasUserCode
		} else if err != nil {
			return err
		}
		// A receipt is visible even if its session ended while it waited for a synchronous standby, so a retry commits
		// and waits too.
		if g.evaluate(); len(g.records) == 0 && !g.hasRetry {
			return nil
		}
		var base uint64
		batch := &pgx.Batch{}
		batch.Queue(meta.EmitMessage, g.MessagePrefix, []byte{meta.MessageRequests})
		if ticket := g.requests[0].catchUpTicket; ticket != "" && g.isIndivisible() {
			batch.Queue(fence.SetCatchUpTicket, ticket)
		}
		if err = g.applyChanges(ctx, connection, batch); err == nil {
			batch = &pgx.Batch{}
			g.queueCommit(batch, &base)
			isSent = true
			err = connection.SendBatch(ctx, batch).Close()
		}
		if g.awaitsApplication && isRowFault(err) {
			return g.rejectRow(err)
		}
		for _, request := range g.requests {
			if request.recordNumber > 0 {
				request.result.Version.Position = base + uint64(request.recordNumber)
				request.result.Validator = g.records[request.recordNumber-1].Validator
			}
		}
		return err
	})
	if isSent && (conn.IsConnectionError(err) || err != nil && ctx.Err() != nil) {
		return failure.New(failure.OutcomeUnknown, "%v", err)
	}
	if g.awaitsApplication && conn.HasSQLState(err, conn.LockNotAvailable) {
		return errRowLocked
	}
	return err
}

// applyChanges sends batch with the statements of the rows.
func (g *writeGroup) applyChanges(ctx context.Context, connection *pgx.Conn, batch *pgx.Batch) error {
	var counts rowCounts
	queue := func() error { return g.queueChanges(batch, &counts) }
	send := func() error { return g.sendChanges(ctx, connection, batch, &counts) }
	timeout := g.getLockTimeout()
	if !g.triggers.hasUserCode {
		if err := g.queueWithTimeout(batch, timeout, queue); err != nil {
			return err
		}
		return send()
	}
	if err := g.queueWithTimeout(batch, 0, func() error { return g.userSettings.QueueWithSettings(batch, queue) }); err != nil {
		return err
	}
	return g.cancelLongLockWaits(ctx, connection, timeout, send)
}

// queueWithTimeout calls queue. If one of its statements waits longer than timeout for a lock, commit returns
// errRowLocked.
func (g *writeGroup) queueWithTimeout(batch *pgx.Batch, timeout time.Duration, queue func() error) error {
	setFlag := func(value bool) func(pgconn.CommandTag) error {
		return func(pgconn.CommandTag) error {
			g.awaitsApplication = value
			return nil
		}
	}
	batch.Queue(conn.SetLockTimeout, timeout.String()).Exec(setFlag(true))
	err := queue()
	batch.Queue(resetLockTimeout).Exec(setFlag(false))
	return err
}

func (g *writeGroup) lockAndRead(ctx context.Context, connection *pgx.Conn) (err error) {
	var keys, sessions [][]byte
	var shards, sessionShards []int
	for _, request := range g.requests {
		request.result, request.err, request.recordNumber = change.WriteResult{}, nil, 0
		isNewShard := !slices.Contains(shards, request.shard)
		if isNewShard {
			shards = append(shards, request.shard)
		}
		for _, id := range [...]*change.RequestID{&request.Request, &request.Attempt} {
			if !id.IsZero() && (isNewShard || !g.isBatch) {
				sessions, sessionShards = append(sessions, id.Session[:]), append(sessionShards, request.shard)
			}
		}
		if err := g.ValidateKey(request.Key); err != nil {
			return err
		}
		keys = append(keys, request.Key)
	}
	batch := &pgx.Batch{}
	slices.Sort(shards)
	g.queueBegin(batch, shards)
	// The result must arrive even if lockKey is not free, as it is not beside a slow isolated request.
	g.queueTriggerStatus(batch, &g.triggers)
	if err := queueValueChecks(g.Binding, batch, g.requests); err != nil {
		return err
	}
	slices.SortFunc(keys, slices.Compare)
	if g.waitsForRows {
		timeout := rowLockTimeout
		if g.isBatch || g.holdsCommitLock() {
			timeout = g.getLockTimeout()
		}
		err := g.queueWithTimeout(batch, timeout, func() error { return g.QueueKeys(batch, g.LockRows, keys) })
		if err != nil {
			return err
		}
	}
	g.queueWriterLocks(batch, shards, strings.Clone)
	for _, request := range g.requests {
		// A batch takes no lane's lock, and none on a row that it has yet to insert.
		if request.IsCancellation() {
			batch.Queue("SELECT NOT pg_try_advisory_xact_lock_shared($1, $2)", g.store.GetLockClass(),
				getSessionLock(request.Request, request.Key)).QueryRow(func(row pgx.Row) error { return row.Scan(&request.hasRunningBatch) })
		}
	}
	// The drain locks keep an owned shard owned, and each later statement sees every change up to the handoff.
	g.owners = meta.QueueOwnerRead(batch, g.ReadOwners, shards)
	if g.values, err = g.QueueRowRead(batch, g.LockFreeRows, keys); err != nil {
		return err
	}
	// That statement also misses a row that was deleted and inserted again after its snapshot. This one has a later
	// snapshot.
	if g.live, err = g.QueueLiveRowRead(batch, keys); err != nil {
		return err
	}
	g.store.Binder.QueueBindingCheck(batch, g.Binding)
	g.receipts = meta.ReceiptMap{}
	batch.Queue(g.SelectReceipts, sessionShards, sessions).Query(func(rows pgx.Rows) error {
		return meta.ScanReceipts(rows, func(receipt change.Receipt) error {
			g.receipts.Add(receipt)
			return nil
		})
	})
	if err = connection.SendBatch(ctx, batch).Close(); err != nil && g.needsEarlyLocks() {
		_ = connection.Close(ctx) // A rollback would not release the session's locks.
	}
	return err
}

// queueCommit queues what follows the rows' statements. Only the statements after the marker hold the commit lock.
func (g *writeGroup) queueCommit(batch *pgx.Batch, base *uint64) {
	var versioned []change.Row
	receipts := meta.ReceiptMap{}
	for i := range g.records {
		record := &g.records[i]
		if receipt, hasReceipt := record.GetReceipt(); hasReceipt {
			receipts.Add(receipt)
		}
		// Before the log starts, a newly imported row is like any row that predates the split.
		if _, wasLive := g.values[string(record.Key)]; record.IsRow() && (!g.isBatch || g.versionsImports || wasLive) {
			versioned = append(versioned, record.ToRow())
		}
	}
	batch.Queue(g.AppendMarker, len(g.records), meta.EncodeMarkerRecords(g.records)).
		QueryRow(func(row pgx.Row) error { return row.Scan(base) })
	g.QueueVersions(batch, meta.MarkerPositions, versioned, nil, nil)
	g.QueueReceipts(batch, meta.MarkerPositions, receipts)
	if latency, isDue := g.latencies.takeReport(); isDue {
		batch.Queue(
			g.store.Expand("UPDATE {meta}.log_head SET write_latency_microseconds = $1, written_at = now()"),
			latency.Microseconds(),
		)
	}
	batch.Queue("COMMIT")
}

// getSessionLock returns an advisory lock key for a batch. It is negative, and so is not a lane's.
func getSessionLock(id change.RequestID, firstKey []byte) int32 {
	identity := firstKey
	if !id.IsZero() {
		identity = id.Session[:]
	}
	return int32(crc32.ChecksumIEEE(identity) | 1<<31)
}
