package proxy

import (
	"bytes"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const (
	// freeUnitLength is what a session can buffer without a charge to Proxy.statementBudget.
	freeUnitLength = 64 << 10
	portalTarget   = 'P'
)

// unit has the consecutive messages of one statement, which go to one server connection and can be sent again: a Query,
// or any of Parse, Describe, Bind, Describe and Execute in that order. A Sync that follows at once joins them, so that
// they cost one write.
type unit struct {
	buffer []byte
	// messages has the offsets of each message in buffer.
	messages []unitMessage
	// isPartial means that the last message lacks its end.
	isPartial bool
	// needsSync means that a Sync follows the messages, and has not been sent.
	needsSync bool
	// needsFlush means that a Flush was among the messages. It follows them instead.
	needsFlush bool
	// isAnnounced means that the unit stands for a Query that announceStatement has seen.
	isAnnounced bool
	// chargedLength is what the unit has taken from the budget.
	chargedLength int64
}

type unitMessage struct {
	start, end int
	// step is the message's place in the order of a unit.
	step unitStep
}

type unitStep uint8

const (
	parseStep unitStep = iota + 1
	describeStatementStep
	bindStep
	describePortalStep
	executeStep
	// soleStep is a message that no other precedes or follows.
	soleStep
	syncStep
)

// messageNames has the statement and the portal that a message names.
type messageNames struct{ statement, portal []byte }

// decodeStep returns soleStep for a malformed message, which then gets its error when it is sent.
func decodeStep(frame pgwire.Frame) (step unitStep, names messageNames) {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	switch frame.Type {
	case pgwire.Parse:
		step, names.statement = parseStep, fields.ReadString()
	case pgwire.Bind:
		step, names.portal, names.statement = bindStep, fields.ReadString(), fields.ReadString()
	case pgwire.Execute:
		step, names.portal = executeStep, fields.ReadString()
	case pgwire.Describe:
		if target := fields.ReadBytes(1); len(target) == 1 && target[0] == portalTarget {
			step, names.portal = describePortalStep, fields.ReadString()
		} else {
			step, names.statement = describeStatementStep, fields.ReadString()
		}
	case pgwire.Sync:
		step = syncStep
	default:
		step = soleStep
	}
	if fields.IsInvalid {
		return soleStep, messageNames{}
	}
	return step, names
}

func (u *unit) isEmpty() bool { return len(u.messages) == 0 }

func (u *unit) getFrame(index int) pgwire.Frame {
	message := u.messages[index]
	return pgwire.Frame{
		Type: u.buffer[message.start], Bytes: u.buffer[message.start:message.end],
		IsPartial: u.isPartial && index == len(u.messages)-1,
	}
}

// findFrame returns the message of a step.
func (u *unit) findFrame(step unitStep) (frame pgwire.Frame, isFound bool) {
	index := slices.IndexFunc(u.messages, func(message unitMessage) bool { return message.step == step })
	if index < 0 {
		return frame, false
	}
	return u.getFrame(index), true
}

func (u *unit) has(step unitStep) bool {
	_, isFound := u.findFrame(step)
	return isFound
}

// getFirstType returns the type of the first message.
func (u *unit) getFirstType() byte { return u.buffer[0] }

// isQuery reports whether the unit ends its implicit transaction without a Sync.
func (u *unit) isQuery() bool {
	return !u.isEmpty() && (u.getFirstType() == pgwire.Query || u.getFirstType() == pgwire.FunctionCall)
}

// isDescription reports whether the unit only prepares or describes a statement, which begins no transaction.
func (u *unit) isDescription() bool { return u.needsSync && u.has(parseStep) && !u.has(bindStep) }

// runsStatement reports whether the unit executes something.
func (u *unit) runsStatement() bool { return u.isQuery() || u.has(executeStep) }

// accepts reports whether a message continues the unit's statement.
func (u *unit) accepts(step unitStep, names messageNames) bool {
	if u.isEmpty() {
		return true
	}
	lastStep, last := decodeStep(u.getFrame(len(u.messages) - 1))
	switch {
	case step == syncStep:
		return !u.isQuery()
	case step <= lastStep || step == soleStep:
		return false
	case step <= bindStep:
		return bytes.Equal(names.statement, last.statement)
	default:
		return lastStep >= bindStep && bytes.Equal(names.portal, last.portal)
	}
}

func (u *unit) add(frame pgwire.Frame, step unitStep) {
	if !frame.IsContinuation {
		u.messages = append(u.messages, unitMessage{start: len(u.buffer), step: step})
	}
	u.buffer = append(u.buffer, frame.Bytes...)
	u.messages[len(u.messages)-1].end, u.isPartial = len(u.buffer), frame.IsPartial
}

// newUnit returns a unit of the router's own messages.
func newUnit(messages ...pgproto3.Message) *unit {
	created := &unit{}
	for _, message := range messages {
		encoded := pgwire.AppendEncoded(nil, message)
		frame := pgwire.Frame{Type: encoded[0], Bytes: encoded}
		step, _ := decodeStep(frame)
		created.add(frame, step)
	}
	return created
}

// collectFrame takes a client's frame while the session routes.
func (s *session) collectFrame(frame pgwire.Frame) error {
	pending := &s.routing.unit
	if frame.IsContinuation {
		if !pending.isPartial {
			return s.handleFrame(frame)
		}
		if !s.growUnit(frame) {
			// The rest of the message is streamed.
			if err := s.runUnit(); err != nil {
				return err
			}
			return s.handleFrame(frame)
		}
		pending.add(frame, 0)
		return nil
	}
	if frame.Type == pgwire.Flush && len(frame.GetBody()) == 0 && !pending.isEmpty() {
		// Some drivers send one after each message, without waiting.
		pending.needsFlush = true
		return nil
	}
	step, names := decodeStep(frame)
	if !pending.accepts(step, names) {
		if err := s.runUnit(); err != nil {
			return err
		}
	}
	switch frame.Type {
	case pgwire.Query, pgwire.Parse, pgwire.Bind, pgwire.Describe, pgwire.Execute, pgwire.Close, pgwire.FunctionCall:
	case pgwire.Sync:
		if len(frame.GetBody()) > 0 {
			return newFormatError(frame)
		}
		pending.needsSync = true
		return s.runUnit()
	default:
		return s.handleFrame(frame)
	}
	pending.add(frame, step)
	if step == soleStep && !frame.IsPartial {
		return s.runUnit()
	}
	return nil
}

// growUnit reports whether the unit has room for frame.
func (s *session) growUnit(frame pgwire.Frame) bool {
	pending := &s.routing.unit
	length := len(pending.buffer) + len(frame.Bytes)
	charge := max(int64(length-freeUnitLength)-pending.chargedLength, 0)
	if length > maxStatementLength || !s.proxy.statementBudget.TryAcquire(charge) {
		return false
	}
	pending.chargedLength += charge
	return true
}

func (s *session) clearUnit() {
	pending := &s.routing.unit
	if pending.chargedLength > 0 {
		s.proxy.statementBudget.Release(pending.chargedLength)
	}
	if cap(pending.buffer) > clientBufferLength {
		pending.buffer = nil
	}
	*pending = unit{buffer: pending.buffer[:0], messages: pending.messages[:0]}
}
