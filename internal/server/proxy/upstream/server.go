// Package upstream opens connections to a PostgreSQL server as the role of a client.
package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// defaultConnectTimeout applies to each host of a URL without connect_timeout.
const defaultConnectTimeout = 5 * time.Second

// dialer sets no TCP_USER_TIMEOUT, which would also end a COPY whose server waits for a lock and reads nothing.
var dialer = net.Dialer{
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5},
}

// Host is an address, and how to encrypt connections to it.
type Host struct {
	Network, Address string
	// TLS is nil for plaintext.
	TLS *tls.Config
}

// Server is the primary among the hosts of a URL.
type Server struct {
	hosts          []Host
	connectTimeout time.Duration
	needsBinding   bool
	// tcpParameters has the encoded startup parameters by which the server notices the loss of the proxy's host.
	tcpParameters string
	// primaryIndex is the host that last accepted a connection, which is tried first.
	primaryIndex atomic.Int32
}

// NewServer takes the hosts and the TCP settings of a URL, but not its credentials.
func NewServer(config *pgconn.Config) *Server {
	s := &Server{connectTimeout: config.ConnectTimeout, needsBinding: config.ChannelBinding == "require"}
	if s.connectTimeout == 0 {
		s.connectTimeout = defaultConnectTimeout
	}
	for name, value := range config.RuntimeParams {
		if strings.HasPrefix(name, "tcp_") {
			s.tcpParameters += pgwire.EncodeParameters(pgwire.Parameter{Name: name, Value: value})
		}
	}
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, fallback := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		host := Host{TLS: fallback.TLSConfig.Clone()}
		host.Network, host.Address = pgconn.NetworkAddress(fallback.Host, fallback.Port)
		if host.TLS != nil {
			// With tablesplit's client certificate, a client could log in as tablesplit's role.
			host.TLS.Certificates, host.TLS.GetClientCertificate = nil, nil
		}
		s.hosts = append(s.hosts, host)
	}
	return s
}

// Connect logs in to the primary. If no host accepts the login, it returns a host's refusal if there is one.
func (s *Server) Connect(ctx context.Context, login Login) (*Connection, error) {
	var refusal, failures error
	login.Parameters += s.tcpParameters
	firstIndex := int(s.primaryIndex.Load())
	for offset := range s.hosts {
		index := (firstIndex + offset) % len(s.hosts)
		connection, err := s.connectToHost(ctx, s.hosts[index], login)
		if err == nil {
			s.primaryIndex.Store(int32(index))
			return connection, nil
		}
		if errors.Is(err, ErrPasswordRequired) {
			return nil, err
		}
		transientCodes := []string{"", pgwire.ConnectionFailure, pgwire.CannotConnectNow}
		if refusal == nil && !slices.Contains(transientCodes, pgwire.GetCode(err)) {
			refusal = err
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", s.hosts[index].Address, err))
	}
	if refusal != nil {
		return nil, refusal
	}
	return nil, pgwire.NewError(pgwire.CannotConnectNow, "the proxy cannot reach a primary server: %v", failures)
}

func (s *Server) connectToHost(ctx context.Context, host Host, login Login) (*Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, s.connectTimeout)
	defer cancel()
	socket, err := host.dial(ctx)
	if err != nil {
		return nil, err
	}
	connection := &Connection{Conn: socket, Host: host}
	connection.Host.Address = socket.RemoteAddr().String()
	if err := connection.logIn(login, s.needsBinding); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return connection, nil
}

// dial returns a connection with the deadline of ctx.
func (h Host) dial(ctx context.Context) (net.Conn, error) {
	socket, err := dialer.DialContext(ctx, h.Network, h.Address)
	if err != nil {
		return nil, err
	}
	deadline, _ := ctx.Deadline()
	_ = socket.SetDeadline(deadline) // It fails only on a closed connection.
	if h.TLS == nil {
		return socket, nil
	}
	encrypted, err := pgwire.RequestTLS(socket, h.TLS)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return encrypted, nil
}

// SendCancel sends a CancelRequest, and returns once the host has acted on it. key is the body of BackendKeyData.
func (h Host) SendCancel(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, defaultConnectTimeout)
	defer cancel()
	socket, err := h.dial(ctx)
	if err != nil {
		return err
	}
	defer socket.Close()
	if _, err := socket.Write(pgwire.Startup{Code: pgwire.CancelRequestCode, Body: key}.Encode()); err != nil {
		return err
	}
	// The host closes the connection after it has signalled the backend.
	if _, err := io.Copy(io.Discard, socket); !errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return nil
}
