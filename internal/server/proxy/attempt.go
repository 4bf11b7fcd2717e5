package proxy

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const (
	serializationFailure, undefinedTable = "40001", "42P01"
	// maxHeldReplyLength limits the replies of an open attempt. Only notices can reach it.
	maxHeldReplyLength = 1 << 20
	checkSavepoint     = reservedPrefix + "check"
)

var (
	// errRetry means that a side has not taken a statement, of which the client has seen nothing.
	errRetry = errors.New("the write side is changing")
	// errMiss means that a hint was wrong, or that the statement matches no row.
	errMiss = errors.New("the shard has no such row")
)

// sideCheckCodes are the errors of a side check after which the statement is held: those of the fence, of an epoch that
// is too low, of a lock_timeout, and of metadata that an abort has dropped.
var sideCheckCodes = append(
	[]string{"22012", "55P03", "3F000", undefinedTable, "42883", serializationFailure}, fenceCodes...)

type attemptState uint8

const (
	// attemptPassed is also the state without an attempt: the client gets each reply at once.
	attemptPassed attemptState = iota
	// attemptOpen holds the replies back.
	attemptOpen
	// attemptFailed discards them.
	attemptFailed
)

// attempt is one sending of a unit, behind the router's own requests and in the same round trip. It passes at the
// statement's first result or error. Until then the client has seen nothing, so the unit can be sent again elsewhere.
type attempt struct {
	state attemptState
	// needsRow and mayMeetFence are as in destination.
	needsRow, mayMeetFence bool
	// mayMeetAbort means that the statement is the first to find out if an abort has dropped its shard.
	mayMeetAbort bool
	// hasSavepoint means that a failed side check leaves the rest of the transaction intact.
	hasSavepoint bool
	// failure is nil for a miss.
	failure *pgconn.PgError
	// ownFailure is the last error of a request of the router outside an open attempt.
	ownFailure *pgconn.PgError
	// isTransient means that failure comes from a handoff.
	isTransient bool
	// values has the columns of the router's own query, row after row.
	values   []string
	rowCount int
	// checkedEpochs is what the attempt confirms unless it fails.
	checkedEpochs []int
}

func (a *attempt) recordRow(frame pgwire.Frame) {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	a.rowCount++
	for range fields.ReadCount() {
		a.values = append(a.values, string(fields.ReadValue()))
	}
}

// catchError reports whether an error is hidden from the client.
func (a *attempt) catchError(from origin, frame pgwire.Frame) bool {
	isOwn := from == forRouting || from == forSideCheck
	if a.state != attemptOpen {
		if isOwn {
			a.ownFailure = pgwire.DecodeError(frame.GetBody())
		}
		return isOwn || a.state == attemptFailed
	}
	code := string(pgwire.FindErrorField(frame.GetBody(), 'C'))
	a.isTransient = from == forSideCheck && slices.Contains(sideCheckCodes, code) ||
		!isOwn && (a.mayMeetFence && slices.Contains(fenceCodes, code) || a.mayMeetAbort && code == undefinedTable)
	if !isOwn && !a.isTransient {
		return false
	}
	a.state, a.failure = attemptFailed, pgwire.DecodeError(frame.GetBody())
	a.hasSavepoint = a.hasSavepoint && from == forSideCheck
	return true
}

// inspectReply takes the first frame of a reply for the client, and reports whether the client may get it.
func (s *session) inspectReply(server *serverConnection, frame pgwire.Frame) bool {
	a := &s.routing.attempt
	if frame.Type == pgwire.NotificationResponse {
		return !s.routing.filter.deferNotification(frame, a.state != attemptPassed)
	}
	if a.state == attemptOpen {
		switch frame.Type {
		case pgwire.CommandComplete:
			a.state = attemptPassed
			if a.needsRow && bytes.HasSuffix(frame.GetBody(), []byte(" 0\x00")) {
				a.state = attemptFailed
			}
		case pgwire.DataRow, pgwire.PortalSuspended, pgwire.EmptyQueryResponse, pgwire.CopyInResponse,
			pgwire.CopyOutResponse:
			a.state = attemptPassed
		default:
			if len(server.replies) > maxHeldReplyLength {
				a.state = attemptPassed
			}
		}
	}
	if frame.Type == pgwire.ReadyForQuery && s.routing.text != nil && !s.isProcessing {
		s.socket.Wake() // A COPY has failed, and the client need not send anything more.
	}
	return a.state != attemptFailed && s.routing.filter.filterReply(&server.replies, frame)
}

// beginAttempt enters a destination, and queues the transaction's log and the side checks. It reports whether it has
// queued anything, which can then fail.
func (s *session) beginAttempt(chosen destination) (hasRequests bool, err error) {
	if len(chosen.shards) > 0 && !chosen.side.isSource() {
		if err := s.awaitEarlierHolders(chosen.side.database); err != nil {
			return false, err
		}
	}
	if err := s.awaitTotalForKeptPart(chosen.side); err != nil {
		return false, err
	}
	if err := s.enterSide(chosen.side); err != nil {
		return false, err
	}
	if err := s.confirmServer(chosen); err != nil {
		return false, err
	}
	if chosen.needsFence || slices.Equal(chosen.shards, everyShard) {
		if err := s.confirmFence(); err != nil {
			return false, err
		}
	}
	server, a := s.server, &s.routing.attempt
	for s.failure == nil && s.isReplying {
		s.changed.Wait()
	}
	*a = attempt{
		needsRow: chosen.needsRow, mayMeetFence: chosen.mayMeetFence, values: a.values[:0],
		checkedEpochs: a.checkedEpochs[:0],
	}
	requestCount := server.requests.getLength()
	s.sendLog()
	for _, shard := range chosen.shards {
		switch {
		case chosen.isCheckedByTrigger && shard == allShards:
			a.mayMeetFence = true
		case chosen.isCheckedByTrigger && server.confirmedEpochs[shard] == s.routing.ownership.Epochs[shard]:
			a.mayMeetFence, a.mayMeetAbort = true, true
		case !slices.Contains(server.part.checked, sideCheck{chosen.side, shard}):
			s.sendSideCheck(shard)
		}
	}
	if a.hasSavepoint {
		server.sendQuery(forRouting, "RELEASE "+checkSavepoint)
	}
	return server.requests.getLength() > requestCount, s.failure
}

// sendSideCheck makes the server skip what follows unless its side is the shard's write side.
func (s *session) sendSideCheck(shard int) {
	server, a := s.server, &s.routing.attempt
	if !a.hasSavepoint && s.routing.transaction.isExplicit && s.hasState(server) {
		a.hasSavepoint = true
		server.sendQuery(forRouting, "SAVEPOINT "+checkSavepoint)
	}
	server.sendQuery(forSideCheck, server.side.checkQueries[shard])
	server.part.checked, server.part.hasRun = append(server.part.checked, sideCheck{server.side, shard}), true
	// A restored side can pass for the write side of an older epoch. A restore ends every connection.
	if epochs := s.routing.ownership.Epochs; shard != allShards && server.confirmedEpochs[shard] != epochs[shard] {
		query := "SELECT 1 / pg_catalog.count(*) FROM " + server.side.metadata +
			".route WHERE shard = $1 AND epoch >= $2"
		server.sendQuery(forSideCheck, query, strconv.Itoa(shard), fmt.Sprint(epochs[shard]))
		a.checkedEpochs = append(a.checkedEpochs, shard)
	}
}

// finishAttempt waits for the replies of an open attempt. After a failure it restores the transaction.
func (s *session) finishAttempt() error {
	server, a := s.server, &s.routing.attempt
	if err := s.awaitReplies(); err != nil {
		return err
	}
	if a.failure == nil {
		for _, shard := range a.checkedEpochs {
			server.confirmedEpochs[shard] = s.routing.ownership.Epochs[shard]
		}
	}
	state := a.state
	if a.state = attemptPassed; state == attemptPassed {
		return nil
	}
	held := server.replies
	server.replies = nil
	switch {
	case state == attemptOpen && len(held) > 0:
		return s.writeHeldReplies(held)
	case state == attemptOpen:
		server.replies = held
		return nil
	case a.failure != nil:
		return s.recoverFromFailure(a.failure, a.isTransient, a.hasSavepoint)
	}
	if server.replies = held[:0]; server.isIdle() {
		server.part = part{}
	}
	return errMiss
}

// writeHeldReplies keeps the connection's goroutine from writing a notice before them.
func (s *session) writeHeldReplies(held []byte) error {
	s.routing.attempt.state = attemptOpen
	err := s.writeToClient(held)
	s.routing.attempt.state = attemptPassed
	return err
}

func (s *session) recoverFromFailure(failure *pgconn.PgError, isTransient, hasSavepoint bool) error {
	server := s.server
	if server.isSkipping {
		server.sendSync(forRouting)
	}
	server.part.checked = nil
	if failure.SchemaName == server.side.schema {
		failure.SchemaName = s.proxy.sourceSide.schema
	}
	// The transaction's own snapshot is too old.
	isTransient = isTransient && (failure.Code != serializationFailure || !s.hasState(server))
	switch {
	case !s.hasState(server):
		if err := s.leaveServer(); err != nil {
			return err
		}
	case isTransient && hasSavepoint:
		server.sendQuery(forRouting, "ROLLBACK TO "+checkSavepoint)
		server.sendQuery(forRouting, "RELEASE "+checkSavepoint)
		server.sendSync(forRouting)
		if err := s.awaitReplies(); err != nil {
			return err
		}
	case isTransient:
		return errBoundBeforeCutover
	}
	if isTransient {
		return errors.Join(errRetry, failure)
	}
	return statementError{failure}
}

// runQuery runs a query of the router in the client's transaction, and returns attempt.values. An empty sql only brings
// the connection up to date.
func (s *session) runQuery(chosen destination, sql string, arguments ...string) ([]string, error) {
	if _, err := s.beginAttempt(chosen); err != nil {
		return nil, err
	}
	a := &s.routing.attempt
	a.state = attemptOpen
	if sql != "" {
		s.server.sendQuery(forRouting, sql, arguments...)
		s.server.part.hasRun = true
		s.server.hasSessionPlans = s.server.hasSessionPlans || s.cachesSessionValue(sql)
		s.server.collectRows()
	}
	err := s.finishAttempt()
	return a.values, err
}
