package proxy

import (
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// processMessages forwards what the client has sent, with one write.
func (s *session) processMessages() (isClientWaiting bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A fast client would otherwise keep its server connection from the sessions that wait for one.
	for s.isReplying && s.server.isIdle() || s.routing.listener.isWriting {
		s.changed.Wait()
	}
	s.isProcessing, s.hasCheckedOwnership = true, false
	if err = s.failure; err == nil {
		err = s.resumeUnit()
	}
	for err == nil {
		frame, isComplete, frameErr := s.reader.Next()
		if !isComplete {
			err = frameErr
			break
		}
		isClientWaiting = frame.Type == pgwire.Query || frame.Type == pgwire.Sync && !s.isCopyingIn()
		err = s.dispatchFrame(frame)
	}
	if err == nil && !s.reader.IsInMessage() {
		err = s.runUnit()
	}
	if err == nil && !s.reader.IsInMessage() {
		err = s.resumeText()
	}
	// The messages before a Terminate or an invalid one still run.
	if flushErr := s.flushRequests(); err == nil {
		err = flushErr
	}
	s.isProcessing, s.isCancelPending = false, s.isCancelPending && s.isSuspended()
	s.releaseIfIdle()
	return isClientWaiting, err
}

func (s *session) isCopyingIn() bool { return s.server != nil && s.server.isCopyingIn }

func (s *session) handleFrame(frame pgwire.Frame) error {
	var err error
	switch {
	case !frame.IsContinuation:
		s.forwardsMessage = false
		err = s.handleMessage(frame)
	case s.forwardsMessage:
		s.server.output = append(s.server.output, frame.Bytes...)
	}
	s.isInRequest = frame.IsPartial && s.forwardsMessage
	if errors.Is(err, errCanceled) {
		return s.reportCancel(frame.Type)
	}
	return err
}

func (s *session) handleMessage(frame pgwire.Frame) error {
	switch frame.Type {
	case pgwire.Terminate:
		return errTerminated
	case pgwire.CopyData, pgwire.CopyDone, pgwire.CopyFail, pgwire.Flush:
		s.handleUnanswered(frame)
		return nil
	case pgwire.Sync:
		return s.handleSync(frame)
	case pgwire.Query, pgwire.Parse, pgwire.Bind, pgwire.Describe, pgwire.Execute, pgwire.Close, pgwire.FunctionCall:
	default:
		return pgwire.NewError(pgwire.ProtocolViolation, "invalid frontend message type %d", frame.Type)
	}
	if s.server != nil && s.server.needsReplies() || s.statements.isDeallocating {
		s.statements.isDeallocating = false
		if err := s.awaitReplies(); err != nil {
			return err
		}
	}
	if s.isCopyingIn() {
		return pgwire.NewError(pgwire.ProtocolViolation, "unexpected message type %q during COPY", frame.Type)
	}
	if s.isSkipping() {
		return nil
	}
	switch frame.Type {
	case pgwire.Query:
		return s.handleQuery(frame)
	case pgwire.Parse:
		return s.handleParse(frame)
	case pgwire.Bind:
		return s.handleBind(frame)
	case pgwire.Execute:
		return s.handleExecute(frame)
	case pgwire.FunctionCall:
		return s.handleFunctionCall(frame)
	default:
		return s.handleDescribeOrClose(frame)
	}
}

// isSkipping reports whether the open batch has failed. That can change whenever the mutex is released.
func (s *session) isSkipping() bool {
	return s.discardsUntilSync || s.server != nil && s.server.isSkipping
}

func newFormatError(frame pgwire.Frame) error {
	return pgwire.NewError(pgwire.ProtocolViolation, "invalid format of a message of type %q", frame.Type)
}

// forward sends a client's message unchanged.
func (s *session) forward(frame pgwire.Frame, forwarded request) error {
	server, err := s.acquireServer()
	if err != nil || s.isSkipping() && frame.Type != pgwire.Sync {
		return err
	}
	forwarded.messageType = frame.Type
	server.output = append(server.output, frame.Bytes...)
	server.expect(forwarded)
	s.forwardsMessage = true
	return nil
}

// handleUnanswered takes a message without a reply. Outside a transaction the server would ignore it.
func (s *session) handleUnanswered(frame pgwire.Frame) {
	server := s.server
	if server == nil {
		return
	}
	server.output = append(server.output, frame.Bytes...)
	s.forwardsMessage = true
	if frame.Type == pgwire.CopyDone || frame.Type == pgwire.CopyFail {
		server.isCopyingIn = false
	}
}

func (s *session) handleSync(frame pgwire.Frame) error {
	switch {
	case len(frame.GetBody()) > 0:
		return newFormatError(frame)
	case s.isCopyingIn():
		// The server would ignore it, unless the COPY fails first. The proxy could then not tell which reply is whose.
		return nil
	case s.server == nil:
		s.discardsUntilSync = false
		return s.writeToClient(s.appendReadyForQuery(nil))
	default:
		s.statements.closeBatch()
		return s.forward(frame, request{})
	}
}

// After an Execute without a Sync, PostgreSQL 18 runs a Query in an implicit transaction block, which only a Query with
// several commands ends. So one that follows the router's own requests gets a second, hidden command.
const implicitBlockEnd = "\n;SET CONSTRAINTS ALL IMMEDIATE"

var afterFirstCommand = []sqltext.CommandEnd{{}}

func (s *session) handleQuery(frame pgwire.Frame) error {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	text := fields.ReadString()
	if fields.IsInvalid || len(fields.Rest) > 0 {
		return newFormatError(frame)
	}
	statement := s.proxy.statements.Classify(text)
	isAdmitted, err := s.admitStatement(frame.Type, statement, nil)
	if !isAdmitted {
		return err
	}
	if err := s.announcePooledStatement(&subject{text: statement}); err != nil {
		return err
	}
	if err := s.closeBatch(); err != nil || s.isSkipping() {
		return err
	}
	query := s.statements.replaceUnnamed(nil, nil)
	query.text = statement
	if s.state.needsApplicationName(statement) {
		frame, query.insertedAfter = s.state.insertApplicationName(statement), statement.ApplicationNameResets
	}
	if s.routing.endsImplicitBlock {
		frame.Bytes = pgwire.AppendEncoded(nil, &pgproto3.Query{String: statement.Text + implicitBlockEnd})
		query.insertedAfter = afterFirstCommand
	}
	s.statements.closeBatch()
	if err := s.forward(frame, query); err != nil {
		return err
	}
	return s.awaitProtocolChange(statement)
}

func (s *session) handleFunctionCall(frame pgwire.Frame) error {
	isAdmitted, err := s.admitStatement(frame.Type, functionCallStatement, nil)
	if !isAdmitted {
		return err
	}
	if err := s.closeBatch(); err != nil {
		return err
	}
	return s.forward(frame, request{})
}

// closeBatch precedes a Query or a FunctionCall, which ends an open batch like a Sync, unless that has failed.
func (s *session) closeBatch() error {
	server := s.server
	if server.isBatchOpen && server.requests.hasClientRequest() {
		if err := s.awaitReplies(); err != nil {
			return err
		}
	}
	server.isBatchOpen = server.isSkipping
	return nil
}

// functionCallStatement stands for a function that is named by its OID, as for large objects.
var functionCallStatement = &sqltext.Statement{
	Effects: sqltext.Effects{Flags: sqltext.MayUseTables | sqltext.MayChangeSession},
}

// awaitProtocolChange follows a statement that changes how the server treats the next messages.
func (s *session) awaitProtocolChange(statement *sqltext.Statement) error {
	s.statements.isDeallocating = statement.Flags&sqltext.Deallocates != 0
	if statement.Flags&sqltext.MayCopy == 0 {
		return nil
	}
	return s.awaitReplies()
}

// reportCancel answers a message whose wait for a server connection was canceled.
func (s *session) reportCancel(messageType byte) error {
	s.isCancelPending = false
	if s.server != nil {
		return s.refuse(messageType, errCanceled)
	}
	return s.reportLocally(messageType, errCanceled)
}

// reportLocally answers a message with an error, for a session without a server connection or a transaction.
func (s *session) reportLocally(messageType byte, failure error) error {
	s.routing.filter.recordError()
	reply := pgwire.AppendError(nil, pgwire.SeverityError, failure)
	if messageType == pgwire.Query || messageType == pgwire.FunctionCall {
		return s.writeToClient(s.appendReadyForQuery(reply))
	}
	s.discardsUntilSync = true
	return s.writeToClient(reply)
}

// appendReadyForQuery is for a session without a server connection, whose BEGIN may not have been sent yet.
func (s *session) appendReadyForQuery(reply []byte) []byte {
	status := byte(pgwire.StatusIdle)
	if s.routing.transaction.isExplicit {
		status = pgwire.StatusInTransaction
	} else {
		s.routing.endTrackedTransaction()
	}
	return s.routing.filter.appendLocalReply(reply, pgwire.ReadyForQuery, status)
}

// writeToClient is for a session without a server connection, which has no other writer.
func (s *session) writeToClient(reply []byte) error {
	if len(reply) == 0 {
		return nil
	}
	return s.runUnlocked(func() error { return s.socket.Write(reply) })
}

// refuse answers a message with refusal. It sends a request that fails instead, and so aborts the transaction.
func (s *session) refuse(messageType byte, refusal error) error {
	server, err := s.acquireServer()
	if err != nil || s.isSkipping() {
		return err
	}
	server.output = pgwire.AppendStatementMessage(server.output, pgwire.Describe, refusedStatementName)
	server.expect(request{messageType: pgwire.Describe, origin: forClient, refusal: refusal})
	if messageType == pgwire.Query || messageType == pgwire.FunctionCall {
		server.sendSync(fromClient)
	}
	return nil
}
