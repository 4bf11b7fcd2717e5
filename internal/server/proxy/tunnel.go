package proxy

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// The settings are those that the checks assume. The rollback of the savepoint restores the client's.
const (
	tunnelSavepoint = reservedPrefix + "tunnel"
	enterTunnel     = "SAVEPOINT " + tunnelSavepoint + `; SET LOCAL client_encoding = 'UTF8'; SET LOCAL search_path = pg_catalog, pg_temp;
		SET LOCAL standard_conforming_strings = on; SET LOCAL quote_all_identifiers = off; SET LOCAL statement_timeout = 0;
		SET LOCAL lock_timeout = '2s'; SET LOCAL jit = off`
	leaveTunnel = "ROLLBACK TO " + tunnelSavepoint + "; RELEASE " + tunnelSavepoint
)

// tunnel is a net.Conn that lends a session's server connection to pgx. The session's mutex guards replies.
type tunnel struct {
	net.Conn
	session *session
	server  *serverConnection
	replies []byte
	// isOpen is false while pgx logs in, and after its use.
	isOpen bool
}

// runInTunnel calls use, without the mutex, in a savepoint of the transaction block that the session's server connection
// has open. Neither the client nor the session sees anything of it, except that the unnamed statement is gone.
func (s *session) runInTunnel(use func(*pgx.Conn) error) error {
	server := s.server
	server.sendSync(forRouting)
	if err := s.awaitUnusedServer(); err != nil {
		return err
	}
	t := &tunnel{Conn: server.upstream.Conn, session: s, server: server}
	t.replies = pgwire.AppendEncoded(nil, &pgproto3.AuthenticationOk{},
		&pgproto3.ParameterStatus{Name: "client_encoding", Value: "UTF8"},
		&pgproto3.ParameterStatus{Name: "standard_conforming_strings", Value: "on"},
		&pgproto3.ReadyForQuery{TxStatus: server.status})
	server.tunnel, server.hasUnnamedStatement = t, false
	var useErr error
	err := s.runUnlocked(func() error {
		connection, err := t.connect()
		if err != nil {
			return err
		}
		defer func() { t.isOpen = false }()
		if _, useErr = connection.Exec(context.Background(), enterTunnel); useErr == nil {
			useErr = use(connection)
		}
		_, err = connection.Exec(context.Background(), leaveTunnel)
		return err
	})
	if err != nil {
		s.fail(pgwire.NewError(pgwire.ConnectionFailure, "the proxy cannot restore the transaction after its checks: %v", err))
		return s.failure
	}
	server.tunnel = nil
	return useErr
}

func (t *tunnel) connect() (*pgx.Conn, error) {
	config, err := pgx.ParseConfig("host=127.0.0.1 sslmode=disable target_session_attrs=any connect_timeout=0")
	if err != nil {
		return nil, err
	}
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return t, nil }
	config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec // It leaves no named statement.
	connection, err := pgx.ConnectConfig(context.Background(), config)
	t.isOpen = err == nil
	return connection, err
}

// receiveReplies runs on the server connection's goroutine, which holds the mutex.
func (t *tunnel) receiveReplies() error {
	defer t.session.changed.Broadcast()
	for {
		frame, isComplete, err := t.server.reader.Next()
		if !isComplete {
			return err
		}
		t.replies = append(t.replies, frame.Bytes...)
	}
}

func (t *tunnel) Read(buffer []byte) (int, error) {
	s := t.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(t.replies) == 0 {
		if s.failure != nil {
			return 0, net.ErrClosed
		}
		s.changed.Wait()
	}
	count := copy(buffer, t.replies)
	t.replies = t.replies[count:]
	return count, nil
}

func (t *tunnel) Write(messages []byte) (int, error) {
	if !t.isOpen {
		return len(messages), nil
	}
	return len(messages), t.server.socket.Write(messages)
}

// The connection stays the session's, so pgx can neither close it nor set its deadlines.

func (t *tunnel) Close() error                     { return nil }
func (t *tunnel) SetDeadline(time.Time) error      { return nil }
func (t *tunnel) SetReadDeadline(time.Time) error  { return nil }
func (t *tunnel) SetWriteDeadline(time.Time) error { return nil }
