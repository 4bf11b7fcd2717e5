package proxy

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

const (
	serverBufferLength = 32 << 10
	// maxRetainedLength limits an output buffer between uses.
	maxRetainedLength = 128 << 10
	// maxRequestCount limits the unanswered requests of a pipeline. The server answers some only at a Flush.
	maxRequestCount = 16 << 10
	// maxDescriptionLength exceeds that of 65,535 parameters, and of 1,664 columns.
	maxDescriptionLength = 1 << 20
)

var errUnexpectedReply = errors.New("the server sent a reply that no client waits for")

// serverConnection is a pooled connection. While it has an owner, the owner's mutex guards its fields.
type serverConnection struct {
	database *database
	slot     *slot
	upstream *upstream.Connection
	socket   *pgwire.Socket
	owner    atomic.Pointer[session]
	// hasEnded is set before the connection's goroutine looks for an owner to tell. Whoever sets it decides about slot.
	hasEnded atomic.Bool

	// These belong to the connection's goroutine, as does upstream.Parameters.
	reader  *pgwire.Reader
	replies []byte
	// forwardsMessage applies to the continuations of the current reply.
	forwardsMessage bool
	// hasCommitted means that replies has the end of the client's COMMIT.
	hasCommitted bool
	// hasNewParameters means that upstream.Parameters may differ from what the owner's client was told.
	hasNewParameters bool

	// output has the messages that are not written yet. Each of them that gets a reply is in requests.
	output   []byte
	requests requestQueue
	// status is that of the last ReadyForQuery.
	status byte
	// isBatchOpen means that an extended-protocol message was sent after the last Sync.
	isBatchOpen bool
	// hasExecuteInBatch means that one of those is the client's Execute.
	hasExecuteInBatch bool
	// hasOwnCallInBatch means that one is the router's.
	hasOwnCallInBatch bool
	// isSkipping means that the open batch has failed, and that the server discards messages until Sync.
	isSkipping bool
	// isCopyingIn means that the server reads COPY data, and ignores Sync and Flush.
	isCopyingIn bool

	// lastOwner is the session whose state the backend has, or nil for a new one.
	lastOwner *session
	probeState
	boundState
	// isPinned is the last probe's result, and isPinnedForLife is for state that no probe can list. mayGetCancel means
	// that a cancel request may still arrive.
	isPinned, isPinnedForLife, mayGetCancel bool
	// hasSessionPlans means that a cached plan may have a value of lastOwner, by the Routines with routinesID.
	hasSessionPlans bool
	routinesID      uint64
	// hasSessionLock means that the last probe has found an advisory lock, or has failed.
	hasSessionLock bool
	// resetTime is when the last reset was queued.
	resetTime time.Time
	// mayHaveRunPrepare means that lastOwner has sent a text that could run SQL's PREPARE.
	mayHaveRunPrepare bool
	// hasTemporaryBuffers means that temp_buffers can no longer be set, which no reset reverses.
	hasTemporaryBuffers bool
	hasResetStatements  bool
	hasProbeStatement   bool
	hasUnnamedStatement bool
	statements          serverStatements
	// aliases are the clients' own statement names that are prepared here, for SQL's EXECUTE and DEALLOCATE.
	aliases map[string]bool

	// These apply while the owner routes. query is the text of the unit that is being sent.
	part  part
	side  *side
	query *route.Query
	// tunnel, unless nil, gets every reply.
	tunnel *tunnel
	// mayMoveRow means that the last statement may give a row a shard key of another shard.
	mayMoveRow bool
	// description translates the OIDs of a shard's database. arrayColumns applies to the current rows.
	description  *source.Description
	arrayColumns []int
	// See confirmServer.
	openTime             time.Time
	hasCurrentReferences bool
	// confirmedEpochs has, by shard, an epoch that the backend has shown its side to have reached.
	confirmedEpochs map[int]uint32
	// fencedOwnership is the result of a read that began while this connection to the source was open.
	fencedOwnership *source.Ownership
}

func newServerConnection(d *database, acquired *slot, connection *upstream.Connection) (*serverConnection, error) {
	socket, err := pgwire.NewSocket(connection.Conn, 0)
	if err != nil {
		return nil, err
	}
	return &serverConnection{
		database: d, slot: acquired, upstream: connection, socket: socket, status: pgwire.StatusIdle,
		probeState: probeState{settings: noSettings},
		openTime:   time.Now(), aliases: map[string]bool{}, confirmedEpochs: map[int]uint32{},
		reader: pgwire.NewReader(pgwire.ReaderOptions{
			BufferLength: serverBufferLength, MaxWholeLength: maxDescriptionLength,
			WholeTypes: string([]byte{pgwire.ParameterDescription, pgwire.RowDescription, pgwire.ParameterStatus}),
		}),
	}, nil
}

// Retire implements pool.Connection.
func (c *serverConnection) Retire() {
	go func() {
		// If the write fails, the connection has ended anyway.
		_ = c.socket.Write(pgwire.AppendHeader(nil, pgwire.Terminate, 0))
		c.socket.Interrupt()
	}()
}

// vacateSlot closes the connection, and makes its acquired slot a new one. It does nothing if the connection has ended.
func (c *serverConnection) vacateSlot() {
	if !c.hasEnded.Swap(true) {
		c.slot.IsNew = true
		c.Retire()
	}
}

// run reads replies until the connection ends.
func (c *serverConnection) run() {
	err := c.socket.ReadLoop(c.reader, c.processReplies)
	if !c.hasEnded.Swap(true) {
		c.database.pool.Remove(c.slot)
	}
	c.socket.Interrupt()
	if owner := c.lockOwner(); owner != nil {
		owner.failWithConnection(c,
			pgwire.NewError(pgwire.ConnectionFailure, "the proxy lost its connection to the server: %v", err))
		owner.mutex.Unlock()
	}
	c.socket.Close()
}

// lockOwner returns the session that holds the connection, locked, or nil. The connection may be parked.
func (c *serverConnection) lockOwner() *session {
	for {
		owner := c.owner.Load()
		if owner == nil {
			return nil
		}
		owner.mutex.Lock()
		if c.owner.Load() == owner {
			return owner
		}
		owner.mutex.Unlock()
	}
}

func (c *serverConnection) processReplies() (isServerWaiting bool, err error) {
	for {
		owner := c.lockOwner()
		switch {
		case owner == nil:
			return false, c.discardReplies()
		case c.tunnel != nil:
			defer owner.mutex.Unlock()
			return false, c.tunnel.receiveReplies()
		case owner.server == c:
			defer owner.mutex.Unlock()
			return owner.forwardReplies(c)
		case c.reader.HasMessage(pgwire.NotificationResponse):
			// The client gets it once the connection is no longer parked.
			owner.changed.Wait()
			owner.mutex.Unlock()
		default:
			defer owner.mutex.Unlock()
			if err = c.discardReplies(); pgwire.GetCode(err) != "" {
				owner.failWithConnection(c, err)
			}
			return false, err
		}
	}
}

// discardReplies reads what a server sends unasked. Any other message means that the connection is of no further use.
func (c *serverConnection) discardReplies() error {
	for {
		frame, isComplete, err := c.reader.Next()
		if !isComplete {
			return err
		}
		if c.forwardsMessage = false; frame.IsContinuation {
			continue
		}
		switch frame.Type {
		case pgwire.ParameterStatus:
			c.upstream.RecordParameter(frame.GetBody())
			c.hasNewParameters = true
		case pgwire.NoticeResponse, pgwire.NotificationResponse:
		case pgwire.ErrorResponse:
			return pgwire.DecodeError(frame.GetBody())
		default:
			return errUnexpectedReply
		}
	}
}

// expect records the request that the caller has appended to output.
func (c *serverConnection) expect(added request) {
	c.requests.push(added)
	switch added.messageType {
	case pgwire.Sync:
		c.isBatchOpen, c.isSkipping, c.hasExecuteInBatch, c.hasOwnCallInBatch = false, false, false, false
	case pgwire.Query, pgwire.FunctionCall:
		c.hasExecuteInBatch, c.hasOwnCallInBatch = false, false
	default:
		c.isBatchOpen = true
		c.hasExecuteInBatch = c.hasExecuteInBatch || added.messageType == pgwire.Execute && added.origin == fromClient
	}
}

func (c *serverConnection) sendSync(from origin) {
	c.output = pgwire.AppendHeader(c.output, pgwire.Sync, 0)
	c.expect(request{messageType: pgwire.Sync, origin: from})
}

// needsReplies reports whether the next request has to wait for those before it. A failed reset stops only one batch.
func (c *serverConnection) needsReplies() bool {
	head := c.requests.getHead()
	return head != nil && (c.requests.getLength() >= maxRequestCount || head.origin == forReset && !c.isBatchOpen)
}

// isIdle reports whether the server has answered everything, and is outside a transaction.
func (c *serverConnection) isIdle() bool {
	return c.requests.getLength() == 0 && !c.isBatchOpen && c.status == pgwire.StatusIdle
}

// resetBuffer empties a buffer for its next use.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedLength {
		return nil
	}
	return buffer[:0]
}
