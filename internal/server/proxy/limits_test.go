package proxy

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

// requireFatal reads to the end of a connection, whose last message must be a FATAL error.
func (f *fixture) requireFatal(frontend *pgproto3.Frontend, expectedCode string) {
	f.Helper()
	last := "no message"
	for {
		reply, err := frontend.Receive()
		if err != nil {
			break
		}
		last = describeReply(reply)
		if failure, isFailure := reply.(*pgproto3.ErrorResponse); isFailure {
			last = failure.Severity + " " + failure.Code
		}
	}
	if last != "FATAL "+expectedCode || f.ctx.Err() != nil {
		f.Fatalf("the connection ended with %s, expected FATAL %s", last, expectedCode)
	}
}

func TestInvalidMessageEndsOnlyItsSession(t *testing.T) {
	f := newFixture(t)
	other := f.connect()
	f.exec(other, "CREATE TABLE items (id int)")
	for message, expectedCode := range map[string]string{
		"?\x00\x00\x00\x04": pgwire.ProtocolViolation, "Q\x00\x00\x00\x03": pgwire.ProtocolViolation,
		"Q\x00\x00\x00\x05x": pgwire.ProtocolViolation, "P\x00\x00\x00\x08\x00\x00\x00\x01": pgwire.ProtocolViolation,
		"B\x00\x00\x00\x05\x00": pgwire.ProtocolViolation, "D\x00\x00\x00\x04": pgwire.ProtocolViolation,
		"d\xff\xff\xff\xff": pgwire.ProtocolViolation, "Q\x10\x00\x00\x00": pgwire.ProgramLimitExceeded,
	} {
		client := f.connect()
		f.exec(client, "BEGIN", "INSERT INTO items VALUES (1)")
		hijacked := f.hijack(client)
		must(hijacked.Conn.Write([]byte(message)))
		f.requireFatal(hijacked.Frontend, expectedCode)
		f.requireValue(other, "SELECT count(*) FROM items", "0")
	}
	for _, packet := range []string{"GET / HTTP/1.1\r\n"[:8], "\x00\x00\x00\x0c\x00\x03\x00\x00user"} {
		socket := f.dial(f.address)
		must(socket.Write([]byte(packet)))
		f.requireFatal(pgproto3.NewFrontend(socket, socket), pgwire.ProtocolViolation)
	}
}

func TestTooManyClients(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.Limits.MaxClients = 2 })
	first := f.connect("sslmode=disable")
	f.connect("sslmode=disable")
	url := f.getURL(f.address, f.user, userPassword, "sslmode=disable")
	_, err := f.tryConnect(url)
	f.requireCode(err, pgwire.TooManyConnections)
	f.requireNoError(first.Close(f.ctx))
	f.waitUntil("a client is admitted", func() bool {
		_, err := f.tryConnect(url)
		return err == nil
	})
}

func TestWaitQueueIsBounded(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.Limits.MaxWaitingClients = 1 })
	holder := f.connect()
	f.exec(holder, "BEGIN")
	result := f.startExec(f.connect(), "SELECT 1")
	f.waitForWaiterCount(1)
	f.requireCode(f.tryExec(f.connect(), "SELECT 1"), pgwire.TooManyConnections)
	f.exec(holder, "COMMIT")
	f.requireNoError(<-result)

	_, f.address = f.startProxy(func(options *Options) { options.Limits.WaitTimeout = 50 * time.Millisecond })
	f.exec(f.connect(), "BEGIN")
	f.requireCode(f.tryExec(f.connect(), "SELECT 1"), pgwire.TooManyConnections)
}

func TestStatementIsPreparedWhileTheCallerHoldsEveryConnection(t *testing.T) {
	f := newFixture(t)
	holder, other := f.connect(), f.connect()
	f.exec(holder, "BEGIN")
	must(other.Prepare(f.ctx, "one", "SELECT 1"))
	must(other.Prepare(f.ctx, "two", "SELECT 2"))
	f.exec(holder, "COMMIT")
	f.exec(other, "one")
}

func TestClientsShareTheConnectionsThatTheServerAllows(t *testing.T) {
	f := newFixture(t, withPoolSize(10))
	f.exec(f.admin, "ALTER ROLE "+f.user+" CONNECTION LIMIT 1")
	holder := f.connect()
	f.exec(holder, "CREATE TABLE items (id int)", "BEGIN", "INSERT INTO items VALUES (1)")
	time.Sleep(loginReuseTime)
	result := f.startExec(f.connect(), "INSERT INTO items VALUES (2)")
	f.waitForWaiterCount(1)
	// The limit of one role does not hold up another.
	f.exec(f.connectTo(f.getURL(f.address, f.createRole("trusted", ""), "")), "BEGIN", "COMMIT")
	f.exec(holder, "COMMIT")
	f.requireNoError(<-result)
}

func TestClientThatNeverReadsIsDisconnected(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.Limits.ClientWriteTimeout = 200 * time.Millisecond })
	other, stalled := f.connect(), f.hijack(f.connect())
	stalled.Frontend.Send(&pgproto3.Query{String: "SELECT generate_series(1, 1000000000), repeat('x', 10000)"})
	f.requireNoError(stalled.Frontend.Flush())
	f.waitUntil("the client is disconnected", func() bool { return len(f.proxy.listSessions()) == 1 })
	f.requireValue(other, "SELECT 1", "1")
}

func TestIdleClientsNeedLittleMemory(t *testing.T) {
	const clientCount, maxBytesPerClient = 1000, 25_000
	f := newDatabaseFixture(t, getShared())
	f.proxy, f.address = f.startProxy()
	role := f.createRole("trusted", "")
	parameters := pgwire.EncodeParameters(pgwire.Parameter{Name: "user", Value: role}, pgwire.Parameter{Name: "database", Value: f.database})
	packets := pgwire.AppendEncoded(pgwire.Startup{Code: pgproto3.ProtocolVersion30, Body: []byte(parameters + "\x00")}.Encode(),
		&pgproto3.Query{String: "SELECT '" + strings.Repeat("x", 9000) + "'"})
	measure := func() uint64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc + statistics.StackInuse
	}
	before := measure()
	for range clientCount {
		socket := f.dial(f.address)
		must(socket.Write(packets))
		for messageType := byte(0); messageType != pgwire.CommandComplete; {
			var err error
			messageType, _, err = pgwire.ReadLoginMessage(socket)
			f.requireNoError(err)
		}
	}
	if bytesPerClient := (int64(measure()) - int64(before)) / clientCount; bytesPerClient > maxBytesPerClient {
		t.Fatalf("an idle client takes %d bytes, expected at most %d", bytesPerClient, maxBytesPerClient)
	}
}

func TestPortalDoesNotRetainItsText(t *testing.T) {
	var statements clientStatements
	statements.recordPortal(nil, sqltext.Classify("DEALLOCATE "+strings.Repeat("x", 1<<20)))
	if portal := statements.portals[""]; portal.Text != "" || len(portal.DeallocatedNames[0]) > clientBufferLength {
		t.Fatal("the portal has the statement's text")
	}
}

func TestStatementCacheOfServerConnectionIsBounded(t *testing.T) {
	f := newFixture(t)
	client := f.connect().PgConn()
	const statementCount = maxServerStatementCount + 50
	for number := range statementCount {
		must(client.Prepare(f.ctx, fmt.Sprint(number), fmt.Sprint("SELECT ", number), nil))
	}
	for number := range statementCount {
		result := client.ExecPrepared(f.ctx, fmt.Sprint(number), nil, nil, nil).Read()
		if result.Err != nil || string(result.Rows[0][0]) != fmt.Sprint(number) {
			t.Fatalf("statement %d returned %s and the error %v", number, result.Rows, result.Err)
		}
	}
	f.requireValue(f.connect(), "SELECT count(*) FROM pg_prepared_statements WHERE statement ~ '^SELECT [0-9]'",
		fmt.Sprint(maxServerStatementCount))
}

func TestDrainWaitsForTransactions(t *testing.T) {
	f := newFixture(t, withPoolSize(2))
	idle, active := f.hijack(f.connect()), f.connect()
	f.exec(active, "CREATE TABLE items (id int)", "BEGIN", "INSERT INTO items VALUES (1)")
	drained := make(chan struct{})
	go func() {
		f.proxy.Drain(f.ctx)
		close(drained)
	}()
	f.requireFatal(idle.Frontend, pgwire.AdminShutdown)
	if f.proxy.CheckReady() == nil {
		t.Error("a draining proxy is ready")
	}
	f.exec(active, "INSERT INTO items VALUES (2)", "COMMIT")
	<-drained
	f.requireValue(f.admin, "SELECT count(*) FROM items", "2")
}

func TestDrainEndsTransactionsAtItsDeadline(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	f.exec(client, "BEGIN")
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Millisecond)
	defer cancel()
	f.proxy.Drain(ctx)
	if f.tryExec(client, "COMMIT") == nil {
		t.Fatal("the transaction committed after the drain")
	}
}

func TestTerminatedBackendEndsOnlyItsSession(t *testing.T) {
	f := newFixture(t)
	victim, other := f.connect(), f.connect()
	f.exec(victim, "BEGIN")
	f.exec(f.admin, "SELECT pg_terminate_backend("+f.queryValue(victim, "SELECT pg_backend_pid()")+")")
	f.requireFatal(f.hijack(victim).Frontend, pgwire.AdminShutdown)
	backendID := f.queryValue(other, "SELECT pg_backend_pid()")
	// A client can get its reply before its session has released the connection.
	f.waitForBusyCount(0)
	f.exec(f.admin, "SELECT pg_terminate_backend("+backendID+")")
	f.waitUntil("the pool is empty", func() bool {
		statistics := f.proxy.database.pool.GetStatistics()
		return statistics.IdleCount+statistics.BusyCount == 0
	})
	f.requireValue(other, "SELECT 1", "1")
}

func TestSessionContinuesOnTheNewPrimary(t *testing.T) {
	t.Parallel()
	primary := createServer("")
	stopPrimary := startServer(primary)
	t.Cleanup(stopPrimary)
	f := newDatabaseFixture(t, primary)
	stopPrimary()
	standby := &pgserver.Server{
		Directory: filepath.Join(testDirectory, createName("server")), Port: allocatePort(), Password: primary.Password,
	}
	check(exec.Command("cp", "-a", primary.Directory, standby.Directory).Run())
	check(os.WriteFile(filepath.Join(standby.Directory, "standby.signal"), nil, 0o644))
	check(os.WriteFile(filepath.Join(standby.Directory, "postgresql.auto.conf"), fmt.Appendf(nil, "port = %d", standby.Port), 0o600))
	t.Cleanup(startServer(standby))
	stopPrimary = startServer(primary)
	t.Cleanup(stopPrimary)
	hosts := loopback.FormatAddress(standby.Port) + "," + f.getDirectAddress()
	f.proxy, f.address = f.startProxy(func(options *Options) {
		options.Source = must(conn.ParseURL(f.getURL(hosts, pgserver.User, primary.Password, "sslmode=disable")))
	})
	client := f.connect()
	f.exec(client, "SET app.tenant = 'kept'")
	const query = "SELECT current_setting('app.tenant') || inet_server_port()"
	f.requireValue(client, query, fmt.Sprint("kept", primary.Port))
	f.waitForBusyCount(0)
	stopPrimary()
	f.waitUntil("the pool is empty", func() bool { return f.proxy.database.pool.GetStatistics().IdleCount == 0 })
	results := make(chan *pgconn.Result, 1)
	go func() { results <- client.PgConn().ExecParams(f.ctx, query, nil, nil, nil, nil).Read() }()
	f.requireNoError(standby.Exec(f.ctx, "postgres", "SELECT pg_promote()"))
	result := <-results
	if result.Err != nil || string(result.Rows[0][0]) != fmt.Sprint("kept", standby.Port) {
		t.Fatalf("got %s and the error %v", result.Rows, result.Err)
	}
}
