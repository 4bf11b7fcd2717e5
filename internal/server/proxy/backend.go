package proxy

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// forwardReplies forwards what the server has sent, with one write. It runs on the server connection's goroutine,
// which holds the mutex.
func (s *session) forwardReplies(server *serverConnection) (isServerWaiting bool, err error) {
	for err == nil {
		frame, isComplete, frameErr := server.reader.Next()
		if !isComplete {
			err = frameErr
			break
		}
		if !frame.IsContinuation {
			server.translateReply(frame)
			server.forwardsMessage, err = s.handleReply(server, frame)
			server.forwardsMessage = server.forwardsMessage && s.inspectReply(server, frame)
		}
		if server.forwardsMessage {
			server.replies = append(server.replies, frame.Bytes...)
		}
		s.isInReply = frame.IsPartial && server.forwardsMessage
		isServerWaiting = frame.Type == pgwire.ReadyForQuery && server.requests.getLength() == 0
	}
	if err == nil {
		err = s.resumeIfAnswered(server)
	}
	if (len(server.replies) > 0 || server.hasCommitted) && s.routing.attempt.state == attemptPassed {
		var hasChangedReferences bool
		isIdle := isServerWaiting && server.forwardsMessage && server.status == pgwire.StatusIdle
		if routing := &s.routing; isIdle || server.hasCommitted {
			// After AND CHAIN, or within a batch, the changes may also be those of the next transaction.
			hasChangedReferences, routing.hasChangedReferences = routing.hasChangedReferences, routing.hasChangedReferences && !isIdle
		}
		server.hasCommitted = false
		s.isReplying = true
		s.mutex.Unlock()
		var writeErr error
		if hasChangedReferences {
			writeErr = s.awaitCommittedReferences()
		}
		if writeErr == nil {
			writeErr = s.writeReplies(server.replies)
		}
		s.mutex.Lock()
		s.isReplying, server.replies = false, resetBuffer(server.replies)
		if writeErr != nil {
			// The client is gone, or has read nothing for client_write_timeout.
			s.isInReply = true
			err = writeErr
		}
	}
	if err != nil {
		s.fail(err)
	}
	s.releaseIfIdle()
	s.changed.Broadcast()
	return isServerWaiting, err
}

// handleReply tracks the first frame of a reply, and reports whether the client gets it.
func (s *session) handleReply(server *serverConnection, frame pgwire.Frame) (isForwarded bool, err error) {
	head := server.requests.getHead()
	switch {
	case frame.Type == pgwire.ErrorResponse:
		return s.handleError(server, head, frame)
	case frame.Type == pgwire.ParameterStatus:
		server.upstream.RecordParameter(frame.GetBody())
		server.hasNewParameters = true
		return false, nil
	case frame.Type == pgwire.NotificationResponse:
		return head == nil || head.origin != forReset || server.isPinned || server.isPinnedForLife, nil
	case head == nil:
		return true, nil
	case head.origin == forReset:
		s.handleResetReply(server, head, frame)
		return false, nil
	}
	isForwarded = head.origin == fromClient
	switch frame.Type {
	case pgwire.DataRow:
		if head.origin == forProbe {
			server.recordProbeRow(frame)
		}
		if head.collectsRows {
			s.routing.attempt.recordRow(frame)
		}
		if head.prepared != nil && !frame.IsPartial {
			head.prepared.shape.literalSettings = string(frame.GetBody())
		}
	case pgwire.CommandComplete, pgwire.EmptyQueryResponse, pgwire.PortalSuspended:
		server.isCopyingIn = false
		server.hasCommitted = server.hasCommitted || isForwarded && bytes.HasPrefix(frame.GetBody(), []byte("COMMIT"))
		if frame.Type == pgwire.CommandComplete && head.text != nil {
			s.applyDeallocation(server, head, frame.GetBody())
		}
		if frame.Type == pgwire.CommandComplete && head.messageType == pgwire.Query {
			isForwarded = head.countCommand()
		}
		if head.messageType == pgwire.Execute {
			server.requests.pop()
		}
	case pgwire.BindComplete:
		server.arrayColumns = nil
		if head.bound != nil {
			server.arrayColumns = head.bound.arrayColumns
		}
		server.requests.pop()
	case pgwire.ParseComplete, pgwire.CloseComplete:
		server.requests.pop()
	case pgwire.ParameterDescription, pgwire.RowDescription, pgwire.NoData:
		s.handleDescription(server, head, frame)
	case pgwire.CopyInResponse:
		server.isCopyingIn = true
	case pgwire.ReadyForQuery:
		return isForwarded, s.handleReady(server, head, frame)
	}
	return isForwarded, nil
}

func (s *session) handleDescription(server *serverConnection, head *request, frame pgwire.Frame) {
	if head.messageType != pgwire.Describe {
		return
	}
	if frame.Type == pgwire.ParameterDescription {
		if head.prepared != nil {
			head.prepared.shape.parameterTypes = string(frame.GetBody())
		}
		return
	}
	if head.prepared != nil {
		head.prepared.arrayColumns = server.arrayColumns
		head.prepared.shape.columnsHash, head.prepared.shape.isKnown = hashColumns(frame.GetBody()), true
	}
	if head.statement != nil {
		shape := &head.prepared.shape
		if shape.literalSettings == "" && head.statement.text.ResolvesLiterals && server.upstream.CanReadSettings {
			shape.literalSettings = s.state.encodeLiteralSettings()
		}
		head.statement.shape = head.prepared.shape
	}
	server.requests.pop()
}

func (s *session) handleReady(server *serverConnection, head *request, frame pgwire.Frame) error {
	if len(frame.GetBody()) != 1 {
		return errors.New("the server sent a malformed ReadyForQuery")
	}
	server.status = frame.GetBody()[0]
	from := head.origin
	server.requests.pop()
	switch {
	case from == forProbe:
		s.finishProbe()
	case from == fromClient && s.routing.attempt.state != attemptFailed:
		if server.hasNewParameters {
			server.hasNewParameters = false
			server.replies = s.state.appendParameterChanges(server.replies, server.upstream.Parameters)
		}
		if server.status == pgwire.StatusIdle {
			s.finishTransaction()
		}
	}
	return nil
}

func (s *session) handleError(server *serverConnection, head *request, frame pgwire.Frame) (bool, error) {
	body := frame.GetBody()
	if head == nil || string(pgwire.FindErrorField(body, 'V')) != pgwire.SeverityError {
		// The server closes the connection.
		s.hasForwardedFatal, s.routing.attempt.state = true, attemptPassed
		return true, nil
	}
	from, refusal := head.origin, head.refusal
	frame, isVictim := s.translateCancel(server, frame)
	if isVictim {
		refusal = errDeadlock
	}
	if from == forReset {
		// The server skips the client's batch, and no later one has been sent.
		failure := pgwire.DecodeError(body)
		failure.Message = "the proxy cannot restore the session's settings: " + failure.Message
		return false, failure
	}
	server.isCopyingIn = false
	if !slices.Contains([]byte{pgwire.Query, pgwire.FunctionCall, pgwire.Sync}, head.messageType) {
		s.skipUntilSync(server)
	}
	switch {
	case from == forBufferCheck:
		server.hasTemporaryBuffers = true
	case from == forProbe:
		server.recordProbeError(body)
	case from == forQuery || s.routing.attempt.catchError(from, frame):
	default:
		return s.reportError(server, refusal, frame), nil
	}
	return false, nil
}

// reportError takes an error that fails the client's transaction, and reports whether the client gets it unchanged.
func (s *session) reportError(server *serverConnection, refusal error, frame pgwire.Frame) (isForwarded bool) {
	s.routing.attempt.state = attemptPassed
	s.routing.filter.recordError()
	if transaction := &s.routing.transaction; server.part.transactionID == transaction.id {
		transaction.isFailed = true
		transaction.migration.followRollback(len(transaction.savepoints) == 0)
	}
	// The check of a foreign key, whose parent is in the other shard, precedes the fence's trigger.
	const foreignKeyViolation, shardKeyChange = "23503", "TS003"
	code := string(pgwire.FindErrorField(frame.GetBody(), 'C'))
	if s.routing.isActive && (code == shardKeyChange || code == foreignKeyViolation && server.mayMoveRow) {
		refusal = s.proxy.countRefusal(route.ErrKeyChange)
	}
	if refusal != nil {
		server.replies = pgwire.AppendError(server.replies, pgwire.SeverityError, refusal)
		return false
	}
	s.translateError(frame.GetBody())
	if server.getRenamedSchema() == "" || frame.IsPartial {
		return true
	}
	server.replies = appendSourceError(server.replies, frame, server.side.schema, s.proxy.sourceSide.schema)
	return false
}

// skipUntilSync removes the failed request and those that the server skips, and reverses what sending them changed.
func (s *session) skipUntilSync(server *serverConnection) {
	skipped := server.requests.listPending()
	syncIndex := slices.IndexFunc(skipped, func(pending request) bool { return pending.messageType == pgwire.Sync })
	if syncIndex >= 0 {
		skipped = skipped[:syncIndex]
	}
	server.isSkipping = server.isSkipping || syncIndex < 0
	// If a later batch has replaced the unnamed statement, only what that would restore changes.
	unnamed, later := &s.statements.unnamed, server.requests.listPending()[len(skipped):]
	if index := slices.IndexFunc(later, func(pending request) bool { return pending.replacesUnnamed }); index >= 0 {
		unnamed = &later[index].previousUnnamed
	}
	for index, undone := range slices.Backward(skipped) {
		switch {
		case undone.messageType == pgwire.Close && undone.statement != nil:
			s.statements.add(undone.statement)
		case undone.messageType == pgwire.Close && undone.prepared != nil:
			server.statements.obsoleteNames = append(server.statements.obsoleteNames, undone.prepared.name)
		case undone.prepared != nil:
			undone.prepared.verifiedFor = nil
			s.statements.remove(undone.statement)
		case undone.messageType == pgwire.Parse && undone.origin == forClient:
			server.hasUnnamedStatement = false
		case undone.replacesUnnamed && index == 0:
			// A Parse that fails has removed the previous statement.
			*unnamed = unnamedStatement{}
		case undone.replacesUnnamed:
			*unnamed, server.hasUnnamedStatement = undone.previousUnnamed, false
		}
	}
	for range skipped {
		server.requests.pop()
	}
}

// applyDeallocation follows SQL that removes prepared statements. body is that of a CommandComplete.
func (s *session) applyDeallocation(server *serverConnection, head *request, body []byte) {
	switch string(body) {
	case "DEALLOCATE\x00":
		if head.deallocatedCount >= len(head.text.DeallocatedNames) {
			return
		}
		name := head.text.DeallocatedNames[head.deallocatedCount]
		head.deallocatedCount++
		s.statements.remove(s.statements.named[name])
		delete(server.aliases, name)
		if isReservedName(name) {
			server.isPinnedForLife = true
		}
	case "DEALLOCATE ALL\x00", "DISCARD ALL\x00":
		s.statements.named, s.statements.namedBytes = nil, 0
		server.forgetStatements()
		if string(body) == "DISCARD ALL\x00" {
			s.recordDiscard()
		}
	}
}
