package proxy

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// replyFilter turns the replies to the messages that the router sends for a client's message into those of one server.
// Its zero value passes everything.
//
// Invariant: the client gets no reply that acknowledges the end of a transaction before all of its parts have ended.
type replyFilter struct {
	replyRules
	// hidesExtendedReplies applies while a Query runs in the extended protocol.
	hidesExtendedReplies bool
	// withheldTag is the CommandComplete of a Query's last statement, which follows the commit of the Query.
	withheldTag []byte
	// notifications precede the next ReadyForQuery. They are not lost with the replies of a failed attempt.
	notifications []byte
	// hasSentError and hasSentReady record what the client has been sent since they were cleared.
	hasSentError, hasSentReady bool
	// isBuffering sends the server connections' replies to buffer instead of the client. It changes only while
	// session.isReplying is false, and buffer belongs to the goroutine that has set that.
	isBuffering bool
	buffer      []byte
}

// replyRules apply to one command of a Query.
type replyRules struct {
	ready readyRule
	// isHidden marks the router's own BEGIN, COMMIT or ROLLBACK, whose CommandComplete becomes withheldTag or nothing.
	isHidden bool
	// hidesBlockWarning hides the warnings that a transaction is, or is not, in progress.
	hidesBlockWarning bool
	withholdsTag      bool
	// positionOffset is added to the position in an error.
	positionOffset int
}

// readyRule says which ReadyForQuery the client gets.
type readyRule uint8

const (
	showsReady readyRule = iota
	showsIdleReady
	hidesReady
)

const activeTransaction, noActiveTransaction = "25001", "25P01"

// filterReply takes the first frame of a reply, and reports whether the caller appends it to output. It may append
// others first.
func (f *replyFilter) filterReply(output *[]byte, frame pgwire.Frame) (isForwarded bool) {
	switch frame.Type {
	case pgwire.ParseComplete, pgwire.BindComplete, pgwire.NoData:
		return !f.hidesExtendedReplies
	case pgwire.CommandComplete:
		if f.isHidden {
			*output, f.withheldTag = append(*output, f.withheldTag...), nil
		} else if f.withholdsTag {
			f.withheldTag = slices.Clone(frame.Bytes)
		}
		return !f.isHidden && !f.withholdsTag
	case pgwire.ReadyForQuery:
		if f.ready == hidesReady || f.ready == showsIdleReady && frame.GetBody()[0] != pgwire.StatusIdle {
			return false
		}
		*output = append(append(*output, f.withheldTag...), f.notifications...)
		f.withheldTag, f.notifications, f.hasSentReady = nil, nil, true
	case pgwire.NoticeResponse, pgwire.ErrorResponse:
		code := string(pgwire.FindErrorField(frame.GetBody(), 'C'))
		if f.hidesBlockWarning && frame.Type == pgwire.NoticeResponse &&
			(code == activeTransaction || code == noActiveTransaction) {
			return false
		}
		if f.positionOffset > 0 && !frame.IsPartial {
			*output = appendShiftedError(*output, frame, f.positionOffset)
			return false
		}
	}
	return true
}

// appendLocalReply is filterReply for a message of the proxy itself.
func (f *replyFilter) appendLocalReply(output []byte, messageType byte, body ...byte) []byte {
	frame := pgwire.Frame{Type: messageType, Bytes: append(pgwire.AppendHeader(nil, messageType, len(body)), body...)}
	if f.filterReply(&output, frame) {
		output = append(output, frame.Bytes...)
	}
	return output
}

// deferNotification reports whether it has taken frame, which is a NotificationResponse.
func (f *replyFilter) deferNotification(frame pgwire.Frame, isInAttempt bool) bool {
	isDeferred := isInAttempt || f.ready == hidesReady || len(f.withheldTag)+len(f.notifications) > 0
	if isDeferred {
		f.notifications = append(f.notifications, frame.Bytes...)
	}
	return isDeferred
}

// recordError precedes each ErrorResponse for the client.
func (f *replyFilter) recordError() { f.hasSentError, f.withheldTag = true, nil }

func appendShiftedError(output []byte, frame pgwire.Frame, positionOffset int) []byte {
	const positionField = 'P'
	fields := bytes.Split(frame.GetBody(), []byte{0})
	for index, field := range fields {
		if len(field) > 0 && field[0] == positionField {
			position, _ := strconv.Atoi(string(field[1:])) // The server has formatted it.
			fields[index] = strconv.AppendInt([]byte{positionField}, int64(position+positionOffset), 10)
		}
	}
	body := bytes.Join(fields, []byte{0})
	return append(pgwire.AppendHeader(output, frame.Type, len(body)), body...)
}

// writeReplies runs on a server connection's goroutine, without the mutex.
func (s *session) writeReplies(replies []byte) error {
	if filter := &s.routing.filter; filter.isBuffering {
		filter.buffer = append(filter.buffer, replies...)
		return nil
	}
	if len(replies) == 0 {
		return nil
	}
	return s.socket.Write(replies)
}

// bufferReplies sends the client the servers' replies to run only after run has succeeded.
func (s *session) bufferReplies(run func() error) error {
	filter := &s.routing.filter
	if err := s.awaitUnusedServer(); err != nil {
		return err
	}
	filter.isBuffering = true
	err := run()
	if s.failure == nil {
		_ = s.awaitUnusedServer() // It can only return s.failure.
	}
	// A notification must not overtake the buffer, which grows during a write.
	for s.failure == nil && len(filter.buffer) > 0 {
		replies := filter.buffer
		filter.buffer = nil
		if writeErr := s.writeToClient(replies); writeErr != nil {
			s.fail(writeErr)
		}
		_ = s.awaitUnusedServer()
	}
	if s.failure != nil {
		// The buffer may have the server's last error, so the client gets s.failure instead.
		s.hasForwardedFatal = false
		return s.failure
	}
	filter.isBuffering = false
	return err
}
