package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// origin says who has sent a request, and so who gets its replies.
type origin uint8

const (
	// fromClient: the client gets every reply.
	fromClient origin = iota
	// forClient is a request that a client's next message needs. The client gets only an error.
	forClient
	// forQuery is forClient before a simple Query, which then reports the error itself.
	forQuery
	// forRouting is the router's own request, and forSideCheck one whose error can mean a handoff. See attempt.
	forRouting
	forSideCheck
	// forReset is the whole reset of a connection. An error ends the session.
	forReset
	// forProbe is part of the read of the session's state. An error pins the session.
	forProbe
	// forBufferCheck precedes a probe. An error means that the backend has used a temporary table.
	forBufferCheck
)

// request is a message whose replies the server has not finished.
type request struct {
	// messageType decides which reply ends the request. An error also ends every request before the next Sync.
	messageType byte
	origin      origin
	// commandCount is the number of Executes that remain of a reset, or of a Query's own commands that are done.
	commandCount int
	// insertedAfter has the commands of a Query that the proxy has followed with one of its own, which is not done yet.
	insertedAfter []sqltext.CommandEnd
	// refusal replaces the error of a request that is made to fail.
	refusal error
	// text is set for a Query and an Execute.
	text *sqltext.Statement
	// deallocatedCount is the number of text.DeallocatedNames that are done.
	deallocatedCount int
	// statement and prepared are what a Parse creates, a Close removes or a Describe measures.
	statement *clientStatement
	prepared  *serverStatement
	// collectsRows means that its rows go to attempt.values.
	collectsRows bool
	// bound is the statement of a Bind.
	bound *serverStatement
	// previousUnnamed is what a request with replacesUnnamed has replaced or closed.
	replacesUnnamed bool
	previousUnnamed unnamedStatement
}

// requestQueue is in the order of the wire.
type requestQueue struct {
	entries   []request
	headIndex int
}

func (q *requestQueue) getLength() int { return len(q.entries) - q.headIndex }

func (q *requestQueue) push(added request) {
	if len(q.entries) == cap(q.entries) && q.headIndex > len(q.entries)/2 {
		q.entries, q.headIndex = slices.Delete(q.entries, 0, q.headIndex), 0
	}
	q.entries = append(q.entries, added)
}

// getHead returns nil if the queue is empty.
func (q *requestQueue) getHead() *request {
	if q.getLength() == 0 {
		return nil
	}
	return &q.entries[q.headIndex]
}

func (q *requestQueue) pop() {
	q.entries[q.headIndex] = request{}
	q.headIndex++
	if q.getLength() == 0 {
		q.entries, q.headIndex = q.entries[:0], 0
	}
}

func (q *requestQueue) listPending() []request { return q.entries[q.headIndex:] }

func (q *requestQueue) hasClientRequest() bool {
	return slices.ContainsFunc(q.listPending(), func(pending request) bool { return pending.origin <= forQuery })
}
