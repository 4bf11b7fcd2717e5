package proxy

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const (
	// loginTimeout is PostgreSQL's default authentication_timeout.
	loginTimeout = time.Minute
	// refusalTimeout is the loginTimeout of a connection beyond MaxClients, which may still carry a cancel request.
	refusalTimeout     = 2 * time.Second
	newestMinorVersion = 2
)

// startupRequest is a decoded StartupMessage.
type startupRequest struct {
	user, database, applicationName string
	// parameters has the others, encoded. They go into the server connection's own StartupMessage, so the server
	// validates them, and RESET returns to them.
	parameters         string
	minorVersion       uint32
	unsupportedOptions []string
}

func decodeStartup(startup pgwire.Startup) (request startupRequest, err error) {
	request.minorVersion = startup.Code & 0xffff
	if majorVersion := startup.Code >> 16; majorVersion != 3 {
		return request, pgwire.NewError(pgwire.FeatureNotSupported,
			"unsupported frontend protocol %d.%d: the proxy supports 3.0 to 3.2", majorVersion, request.minorVersion)
	}
	parameters, err := startup.DecodeParameters()
	if err != nil {
		return request, err
	}
	var settings []pgwire.Parameter
	for _, parameter := range parameters {
		switch name, value := parameter.Name, parameter.Value; {
		case name == "user":
			request.user = value
		case name == "database":
			request.database = value
		case name == "application_name":
			request.applicationName = escapeApplicationName(value)
		case strings.HasPrefix(name, "_pq_."):
			request.unsupportedOptions = append(request.unsupportedOptions, name)
		case name != "replication":
			settings = append(settings, parameter)
		case !slices.Contains([]string{"false", "off", "no", "0"}, value):
			return request, pgwire.NewError(pgwire.FeatureNotSupported, "the proxy does not support replication")
		}
	}
	if request.user == "" {
		return request, pgwire.NewError(pgwire.InvalidAuthorization, "no PostgreSQL user name in the startup packet")
	}
	if request.database == "" {
		request.database = request.user
	}
	// A driver may send them in any order.
	slices.SortStableFunc(settings, func(a, b pgwire.Parameter) int { return strings.Compare(a.Name, b.Name) })
	request.parameters = pgwire.EncodeParameters(settings...)
	return request, nil
}

// escapeApplicationName leaves only printable ASCII, as the server does.
func escapeApplicationName(name string) string {
	var escaped []byte
	for _, character := range []byte(name) {
		if character < ' ' || character > '~' {
			escaped = fmt.Appendf(escaped, `\x%02x`, character)
			continue
		}
		escaped = append(escaped, character)
	}
	const maxNameLength = 63
	return string(escaped[:min(len(escaped), maxNameLength)])
}

// serveClient runs a connection from its first byte to its end.
func (p *Proxy) serveClient(accepted net.Conn, isExcess bool) {
	timeout := loginTimeout
	if isExcess {
		timeout = refusalTimeout
	}
	_ = accepted.SetDeadline(time.Now().Add(timeout)) // It fails only on a closed connection.
	connection, startup, err := pgwire.AcceptStartup(accepted, p.authenticator.clientTLS)
	defer func() { _ = connection.Close() }()
	var opened *session
	switch {
	case err != nil:
	case startup.Code == pgwire.CancelRequestCode:
		p.handleCancel(startup.Body)
		return
	case isExcess:
		err = pgwire.NewError(pgwire.TooManyConnections,
			"sorry, too many clients already: the proxy's max_clients is %d", p.options.Limits.MaxClients)
	default:
		opened, err = p.logIn(connection, startup)
	}
	if opened != nil {
		defer p.removeSession(opened)
		opened.run()
		return
	}
	if pgwire.GetCode(err) != "" {
		p.metrics.loginFailureCount.Add(1)
		// The client may be gone.
		_, _ = connection.Write(pgwire.AppendError(nil, pgwire.SeverityFatal, err))
	}
}

func isLoopback(address net.Addr) bool {
	tcp, isTCP := address.(*net.TCPAddr)
	return isTCP && tcp.IP.IsLoopback()
}

func (p *Proxy) logIn(connection net.Conn, startup pgwire.Startup) (*session, error) {
	request, err := decodeStartup(startup)
	if err != nil {
		return nil, err
	}
	if _, hasTLS := connection.(*tls.Conn); !hasTLS && !isLoopback(connection.RemoteAddr()) {
		return nil, pgwire.NewError(pgwire.InvalidAuthorization, "the proxy requires TLS beyond loopback")
	}
	if request.minorVersion > newestMinorVersion || len(request.unsupportedOptions) > 0 {
		request.minorVersion = min(request.minorVersion, newestMinorVersion)
		// Like the server, it sends the whole version in the field for the minor one.
		negotiation := &pgproto3.NegotiateProtocolVersion{
			NewestMinorProtocol: pgproto3.ProtocolVersion30 | request.minorVersion,
			UnrecognizedOptions: request.unsupportedOptions,
		}
		if _, err := connection.Write(pgwire.AppendEncoded(nil, negotiation)); err != nil {
			return nil, err
		}
	}
	identity, err := p.authenticator.authenticate(connection, request)
	if err != nil {
		return nil, err
	}
	if request.database != p.database.name {
		return nil, pgwire.NewError(pgwire.InvalidCatalogName,
			"database %q does not exist: the proxy serves %q", request.database, p.database.name)
	}
	socket, err := pgwire.NewSocket(connection, p.options.Limits.ClientWriteTimeout)
	if err != nil {
		return nil, err
	}
	opened := newSession(p, socket, identity, request.applicationName)
	greeting := pgwire.AppendEncoded(nil, &pgproto3.AuthenticationOk{})
	greeting = opened.state.appendParameterChanges(greeting, identity.listParameters(request.applicationName))
	key := p.addSession(opened, request.minorVersion)
	greeting = pgwire.AppendEncoded(greeting, key, &pgproto3.ReadyForQuery{TxStatus: pgwire.StatusIdle})
	// If this fails, so does the session's first read.
	_ = socket.Write(greeting)
	return opened, nil
}
