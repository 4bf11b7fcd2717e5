package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// PoolOptions configures a Pool.
type PoolOptions struct {
	// Caller names the process in the preamble.
	Caller string
	Token  string
	// TLS is nil for clear text.
	TLS *tls.Config
	// Codec is nil, or that of the servers.
	Codec Codec
	// Version is the cluster version of a node, and nil for a client.
	Version *clusterversion.Gate
	// AssumesLiveServers keeps silence from failing a call. It is for tests in which only a starved machine can cause silence.
	AssumesLiveServers bool
}

// Pool makes calls to any number of servers. It is safe for concurrent use.
//
// An error is Unavailable if the request was not sent, and OutcomeUnknown if it was sent but not answered.
// A call may take any time while its server answers pings, and fails within a second once the server does not.
type Pool struct {
	options PoolOptions
	token   atomic.Pointer[string]
	layout  atomic.Pointer[Layout]
	ctx     context.Context
	cancel  context.CancelFunc
	peers   sync.Map // address to *peer
}

// NewPool returns a Pool, which connects on first use.
func NewPool(options PoolOptions) *Pool {
	pool := &Pool{options: options}
	pool.SetToken(options.Token)
	pool.SetLayout(Layout{})
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	if !options.AssumesLiveServers {
		go pool.monitorPeers()
	}
	return pool
}

// SetToken changes the token that new connections present.
func (p *Pool) SetToken(token string) { p.token.Store(&token) }

// SetLayout sets the layout that the servers of new connections must have.
func (p *Pool) SetLayout(layout Layout) { p.layout.Store(&layout) }

// Close ends all connections and calls.
func (p *Pool) Close() { p.cancel() }

// Done is closed by Close.
func (p *Pool) Done() <-chan struct{} { return p.ctx.Done() }

// Call sends a request and returns its result. It does not retain body.
func (p *Pool) Call(ctx context.Context, address string, group uint32, method string, body []byte) ([]byte, error) {
	if len(body) >= largeBodyBytes {
		return p.Stream(ctx, address, group, method, body, nil)
	}
	connection, err := p.getPeer(address).getShared(ctx)
	if err != nil {
		return nil, err
	}
	return connection.call(ctx, group, method, body)
}

// Connect returns once there is a connection to address, so that a later call need not wait for one.
func (p *Pool) Connect(ctx context.Context, address string) error {
	_, err := p.getPeer(address).getShared(ctx)
	return err
}

// Stream is Call for a method that sends items first. An item is valid until receive returns, and an error from receive ends the call.
func (p *Pool) Stream(ctx context.Context, address string, group uint32, method string, body []byte, receive func([]byte) error) ([]byte, error) {
	return p.getPeer(address).stream(ctx, group, method, body, receive)
}

// Send writes a one-way message, the concatenation of parts. Messages with one address and method arrive in order, or are lost.
func (p *Pool) Send(ctx context.Context, address, method string, parts ...[]byte) error {
	return p.getPeer(address).send(ctx, method, parts)
}

func (p *Pool) getPeer(address string) *peer {
	found, ok := p.peers.Load(address)
	if !ok {
		found, _ = p.peers.LoadOrStore(address, newPeer(p, address))
	}
	return found.(*peer)
}

func (p *Pool) monitorPeers() {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticker.C:
			for _, value := range p.peers.Range {
				value.(*peer).checkLiveness()
			}
		}
	}
}

// clientSocket is an authenticated outgoing connection.
type clientSocket struct {
	reader *bufio.Reader
	writer frameWriter
	// close ends the connection, as does the end of the lifetime that it was dialed with.
	close context.CancelFunc
}

func (s *clientSocket) readHeader() (header, error) { return s.writer.link.readHeader(s.reader) }

// dialForCalls is dial for a connection whose end discards the requests that the server has not received.
// The kernel would otherwise retransmit them for minutes, and a write that timed out long ago would replace later ones.
func (p *Pool) dialForCalls(ctx, lifetime context.Context, address string) (*clientSocket, error) {
	socket, err := p.dial(ctx, lifetime, address)
	if err == nil {
		// It fails only if the connection is closed already.
		_ = socket.writer.socket.Conn.(*net.TCPConn).SetLinger(0)
	}
	return socket, err
}

// dial connects for as long as lifetime lasts. ctx limits only the handshake.
func (p *Pool) dial(ctx, lifetime context.Context, address string) (*clientSocket, error) {
	lifetime, closeSocket := context.WithCancel(lifetime)
	ctx, cancel := context.WithTimeout(ctx, maxDialTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, closeSocket)
	socket := &clientSocket{close: closeSocket}
	err := p.connect(lifetime, address, socket)
	if stop() && err == nil {
		return socket, nil
	}
	closeSocket()
	if failure.Is(err, failure.Unauthenticated) {
		return nil, err
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, failure.New(failure.Unauthenticated, "connect to %s: %v", address, err)
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return nil, failure.New(failure.Unavailable, connectErrorPrefix+"%s: %v", address, err)
}

const connectErrorPrefix = "connect to "

// IsConnectionFailure reports whether err says that the called node could not be reached.
func IsConnectionFailure(err error) bool {
	return failure.Is(err, failure.Unavailable) && strings.HasPrefix(err.Error(), connectErrorPrefix)
}

func (p *Pool) connect(lifetime context.Context, address string, socket *clientSocket) error {
	// A short attempt is repeated sooner after a partition heals than the kernel would repeat its SYN.
	dialer := net.Dialer{Timeout: minDialTimeout}
	raw, err := dialer.DialContext(lifetime, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(lifetime, func() { _ = raw.Close() })
	if _, err := raw.Write(appendPreamble(nil, p.options.Caller)); err != nil {
		return err
	}
	socket.writer.socket = newSocket(raw)
	var conn net.Conn = socket.writer.socket
	if p.options.TLS != nil {
		settings := p.options.TLS.Clone()
		if settings.ServerName == "" {
			settings.ServerName, _, _ = net.SplitHostPort(address)
		}
		conn = tls.Client(conn, settings)
	}
	socket.reader, socket.writer.conn = bufio.NewReaderSize(conn, readBufferBytes), conn
	return p.exchangeGreetings(socket)
}

func (p *Pool) exchangeGreetings(socket *clientSocket) error {
	layout := p.layout.Load()
	var requestedFlags uint32
	if p.options.Codec != nil {
		requestedFlags = uint32(flagCompressed)
	}
	if err := writeGreeting(&socket.writer, kindHello, requestedFlags, layout, []byte(*p.token.Load())); err != nil {
		return err
	}
	answer, err := readHeader(socket.reader)
	if err != nil {
		return err
	}
	server := parseGreeting(answer)
	body, err := readPlainBody(socket.reader, answer, maxTokenBytes, nil)
	if err != nil {
		return err
	}
	if answer.kind != kindResult {
		return decodeError(body)
	}
	if len(body) > 0 && frameKind(body[0]) == flagCompressed {
		socket.writer.codec = p.options.Codec
	}
	if err := server.check(layout); err != nil {
		return err
	}
	socket.writer.link = versionLink{p.options.Version, server.supportedVersion}
	return socket.writer.link.checkPeer(p.options.Version.GetActive())
}

func newUnansweredError(address, method string, cause error) error {
	return failure.New(failure.OutcomeUnknown, "no answer to %s from %s: %v", method, address, cause)
}
