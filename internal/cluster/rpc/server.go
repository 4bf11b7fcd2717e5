package rpc

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	handshakeTimeout = 5 * time.Second
	// clientBodyBudgetBytes limits the large request bodies that clients are sending at one time.
	clientBodyBudgetBytes = 256 << 20
	flusherCount          = 4
)

// ServerOptions configures a Server.
type ServerOptions struct {
	// Authenticate returns the holder of a token.
	Authenticate func(token string) (Identity, bool)
	// TLS is nil for clear text. With TLS, RightNode also needs a verified client certificate.
	TLS *tls.Config
	// Codec, unless nil, compresses large frames to and from nodes on other machines.
	Codec Codec
	// Layout is compared with each caller's.
	Layout Layout
	// Version, unless nil, is exchanged with the callers that have RightNode.
	Version *clusterversion.Gate
	// MaxConnectionCount, unless 0, limits the accepted connections. Further ones wait in the kernel's queue.
	MaxConnectionCount int
	// MaxClientCount, unless 0, limits the connections without RightNode. Further ones are refused.
	MaxClientCount int
	// Middleware wraps, by method, the handlers of Handle and HandleStream.
	Middleware map[string]Middleware
}

// Server serves registered methods on listeners.
type Server struct {
	Registrar
	options          ServerOptions
	handlers         atomic.Pointer[map[string][]handler]
	clientBodyBudget *semaphore.Weighted
	ctx              context.Context
	cancel           context.CancelFunc
	// running counts connection and handler goroutines.
	running sync.WaitGroup
	// flushers take the accepted connections in turn.
	flushers      [flusherCount]flusher
	acceptedCount atomic.Uint64

	connectionSlots, clientSlots *semaphore.Weighted
	refusedClientCount           atomic.Int64

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a Server without handlers.
func NewServer(options ServerOptions) *Server {
	server := &Server{
		options:          options,
		clientBodyBudget: semaphore.NewWeighted(clientBodyBudgetBytes),
		connectionSlots:  semaphore.NewWeighted(int64(cmp.Or(options.MaxConnectionCount, math.MaxInt))),
		clientSlots:      semaphore.NewWeighted(int64(cmp.Or(options.MaxClientCount, math.MaxInt))),
		connections:      map[*serverConnection]struct{}{},
	}
	server.server = server
	server.handlers.Store(&map[string][]handler{})
	server.ctx, server.cancel = context.WithCancel(context.Background())
	for i := range server.flushers {
		server.flushers[i].wake = make(chan struct{}, 1)
		server.running.Go(func() { server.flushers[i].run(server.ctx) })
	}
	return server
}

// Serve accepts connections until Close, which also closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	for {
		if s.connectionSlots.Acquire(s.ctx, 1) != nil {
			_ = listener.Close()
			return nil
		}
		conn, err := listener.Accept()
		s.mutex.Lock()
		isClosed := s.ctx.Err() != nil
		if err == nil && !isClosed {
			s.running.Go(func() { s.serveConnection(conn) })
		} else {
			s.connectionSlots.Release(1)
		}
		s.mutex.Unlock()
		switch {
		case isClosed:
			if err == nil {
				_ = conn.Close()
			}
			_ = listener.Close()
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			// The process is out of file descriptors, or the peer gave up before the accept.
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// Close ends all connections and waits for their handlers.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.running.Wait()
}

// Reauthenticate closes the connections whose tokens were revoked or changed.
func (s *Server) Reauthenticate() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for connection := range s.connections {
		if !s.isAuthenticated(connection) {
			connection.writer.close()
		}
	}
}

func (s *Server) isAuthenticated(connection *serverConnection) bool {
	identity, ok := s.options.Authenticate(connection.token)
	return ok && identity == connection.identity
}

// CountRefusedClients returns the number of connections that exceeded MaxClientCount.
func (s *Server) CountRefusedClients() int64 { return s.refusedClientCount.Load() }

func (s *Server) serveConnection(conn net.Conn) {
	defer s.connectionSlots.Release(1)
	defer conn.Close()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	connection, err := s.acceptHandshake(conn)
	if connection != nil && connection.hasClientSlot {
		defer s.clientSlots.Release(1)
	}
	if err != nil {
		return
	}
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	s.mutex.Unlock()
	// A Reauthenticate during the handshake has not seen the connection.
	if s.isAuthenticated(connection) {
		connection.readRequests(ctx)
	}
	s.mutex.Lock()
	delete(s.connections, connection)
	s.mutex.Unlock()
}

func (s *Server) acceptHandshake(conn net.Conn) (*serverConnection, error) {
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	if _, _, err := ReadPreamble(conn); err != nil {
		return nil, err
	}
	socket := newSocket(conn)
	if conn = socket; s.options.TLS != nil {
		conn = tls.Server(conn, s.options.TLS)
	}
	connection := &serverConnection{
		server: s, reader: bufio.NewReaderSize(conn, readBufferBytes), cancels: map[uint32]context.CancelFunc{},
		writer: frameWriter{conn: conn, socket: socket, flusher: &s.flushers[s.acceptedCount.Add(1)%flusherCount]},
	}
	hello, err := readHeader(connection.reader)
	if err != nil {
		return nil, err
	}
	caller := parseGreeting(hello)
	token, err := readPlainBody(connection.reader, hello, maxTokenBytes, nil)
	if err != nil {
		return nil, err
	}
	connection.token = string(token)
	var link versionLink
	if connection.identity, err = s.authenticate(conn, hello, connection.token); err == nil {
		link, err = s.admit(connection, caller)
	}
	if err != nil {
		return nil, errors.Join(err, connection.writer.write(kindError, 0, 0, "", encodeError(err)))
	}
	var options []byte
	if hello.group == uint32(flagCompressed) && s.options.Codec != nil && connection.identity.Right == RightNode && isRemote(conn) {
		connection.writer.codec, options = s.options.Codec, []byte{byte(flagCompressed)}
	}
	err = writeGreeting(&connection.writer, kindResult, 0, &s.options.Layout, options)
	connection.writer.link = link
	return connection, errors.Join(err, conn.SetDeadline(time.Time{}))
}

// admit checks an authenticated caller's layout and release, and takes a slot for a client.
func (s *Server) admit(connection *serverConnection, caller greeting) (link versionLink, err error) {
	if err := caller.check(&s.options.Layout); err != nil {
		return link, err
	}
	if connection.identity.Right == RightNode {
		link = versionLink{s.options.Version, caller.supportedVersion}
		return link, link.checkPeer(link.gate.GetActive())
	}
	if connection.hasClientSlot = s.clientSlots.TryAcquire(1); !connection.hasClientSlot {
		s.refusedClientCount.Add(1)
		return link, failure.New(failure.Overloaded,
			"the node has %d client connections, the most that its file descriptor limit admits", s.options.MaxClientCount)
	}
	return link, nil
}

func (s *Server) authenticate(conn net.Conn, hello header, token string) (Identity, error) {
	identity, ok := s.options.Authenticate(token)
	if !ok || hello.kind != kindHello {
		return Identity{}, failure.New(failure.Unauthenticated, "the token is missing or unknown")
	}
	if secure, ok := conn.(*tls.Conn); ok && identity.Right == RightNode && len(secure.ConnectionState().VerifiedChains) == 0 {
		return Identity{}, failure.New(failure.Unauthenticated, "a node token needs a client certificate")
	}
	return identity, nil
}
