package rpc

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	maxIdleConnections  = 32
	maxReusedItemBytes  = 4 << 20
	exclusiveCallNumber = 1
)

// exclusiveConnection carries one call at a time, so TCP's flow control applies to that call alone.
type exclusiveConnection struct {
	*clientSocket
	item []byte
}

func (p *peer) stream(ctx context.Context, group uint32, method string, body []byte, receive func([]byte) error) ([]byte, error) {
	if len(body) > MaxBodyBytes {
		return nil, newTooLargeError(len(body), MaxBodyBytes)
	}
	if _, err := p.getShared(ctx); err != nil {
		return nil, err
	}
	var connection *exclusiveConnection
	p.mutex.Lock()
	p.streamCount++
	lifetime := p.lifetime
	if last := len(p.idle) - 1; last >= 0 {
		connection, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	isReusable := false
	defer func() { p.endStream(connection, isReusable && lifetime.Err() == nil) }()
	if connection == nil {
		socket, err := p.pool.dialForCalls(ctx, lifetime, p.address)
		if err != nil {
			return nil, err
		}
		connection = &exclusiveConnection{clientSocket: socket}
	}
	if err := checkAwaited(ctx, method); err != nil {
		isReusable = true
		return nil, err
	}
	stop := context.AfterFunc(ctx, connection.close)
	defer stop()
	err := connection.writer.write(kindCall, exclusiveCallNumber, group, method, body)
	for err == nil {
		var frame header
		if frame, err = connection.readHeader(); err != nil {
			break
		}
		if connection.item, err = readBody(connection.reader, connection.writer.codec, frame, connection.item); err != nil {
			break
		}
		if frame.kind != kindItem {
			isReusable = stop()
			if frame.kind == kindResult {
				return bytes.Clone(connection.item), nil
			}
			return nil, decodeError(connection.item)
		}
		if receive != nil {
			if err := receive(connection.item); err != nil {
				return nil, err
			}
		}
	}
	return nil, newUnansweredError(p.address, method, cmp.Or(ctx.Err(), err))
}

func (p *peer) endStream(connection *exclusiveConnection, isReusable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streamCount--
	switch {
	case connection == nil:
	case isReusable && len(p.idle) < maxIdleConnections:
		if cap(connection.item) > maxReusedItemBytes {
			connection.item = nil
		}
		p.idle = append(p.idle, connection)
	default:
		connection.close()
	}
}

// sender is the connection of one method's one-way messages.
type sender struct {
	mutex  sync.Mutex
	socket *clientSocket
}

func (p *peer) send(ctx context.Context, method string, parts [][]byte) error {
	p.mutex.Lock()
	s, lifetime := p.senders[method], p.lifetime
	if s == nil {
		s = &sender{}
		p.senders[method] = s
	}
	p.streamCount++
	p.mutex.Unlock()
	defer p.endStream(nil, false)
	p.hasSent.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.socket == nil {
		socket, err := p.pool.dial(ctx, lifetime, p.address)
		if err != nil {
			return err
		}
		s.socket = socket
		// The server sends nothing here, so the read returns when it goes away. The next write then fails instead of being lost.
		go func() {
			_, _ = io.Copy(io.Discard, socket.reader)
			socket.close()
		}()
	}
	defer context.AfterFunc(ctx, s.socket.close)()
	if err := s.socket.writer.write(kindOneWay, 0, 0, method, parts...); err != nil {
		s.socket.close()
		s.socket = nil
		return failure.New(failure.OutcomeUnknown, "send %s to %s: %v", method, p.address, err)
	}
	return nil
}
