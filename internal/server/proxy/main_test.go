package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgserver"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/system/loopback"
)

const (
	testTimeout  = time.Minute
	userPassword = "secret"
	// hostRules give each role with one of these prefixes its authentication method.
	hostRules = `host all /^trusted 127.0.0.1/32 trust
host all /^rejected 127.0.0.1/32 reject
host all /^cleartext 127.0.0.1/32 password
host all all 127.0.0.1/32 md5
host replication all 127.0.0.1/32 md5
`
)

var (
	testDirectory string
	ports         loopback.PortAllocator
	portsMutex    sync.Mutex
	nameCount     atomic.Int64
	stopShared    = func() {}
	getShared     = sync.OnceValue(func() *pgserver.Server {
		server := createServer("")
		stopShared = startServer(server)
		return server
	})
)

func TestMain(m *testing.M) {
	testDirectory = must(os.MkdirTemp("", "tablesplit-proxy-"))
	check(os.Chmod(testDirectory, 0o755))
	status := m.Run()
	stopShared()
	check(os.RemoveAll(testDirectory))
	os.Exit(status)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func createName(prefix string) string { return fmt.Sprint(prefix, nameCount.Add(1)) }

func allocatePort() int {
	portsMutex.Lock()
	defer portsMutex.Unlock()
	return must(ports.AllocatePort())
}

func createServer(settings string) *pgserver.Server {
	server := &pgserver.Server{
		Directory: filepath.Join(testDirectory, createName("server")), Port: allocatePort(),
		Password: pgserver.NewPassword(),
	}
	check(server.Create(context.Background(), "fsync = off\nmax_connections = 300\nautovacuum = off\n"+settings))
	check(os.WriteFile(filepath.Join(server.Directory, "pg_hba.conf"), []byte(hostRules), 0o600))
	return server
}

func startServer(server *pgserver.Server) (stop func()) {
	command := must(server.NewCommand())
	check(command.Start())
	for deadline := time.Now().Add(testTimeout); server.Exec(context.Background(), "postgres") != nil; {
		if time.Now().After(deadline) {
			panic("the server in " + server.Directory + " did not start")
		}
		time.Sleep(20 * time.Millisecond)
	}
	return sync.OnceFunc(func() {
		check(command.Process.Signal(syscall.SIGINT))
		check(command.Wait())
	})
}

// fixture is a database, an ordinary role that owns it, and a proxy.
type fixture struct {
	*testing.T
	ctx            context.Context
	server         *pgserver.Server
	database, user string
	admin          *pgx.Conn
	proxy          *Proxy
	address        string
}

// newFixture has a pool of one connection, so that all clients share it, unless configure changes that.
func newFixture(t *testing.T, configure ...func(*Options)) *fixture {
	t.Parallel()
	f := newDatabaseFixture(t, getShared())
	f.proxy, f.address = f.startProxy(configure...)
	return f
}

func newDatabaseFixture(t *testing.T, server *pgserver.Server) *fixture {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	f := &fixture{T: t, ctx: ctx, server: server, database: createName("database"), user: createName("user")}
	f.requireNoError(server.Exec(ctx, "postgres", fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD '%s'", f.user, userPassword),
		fmt.Sprintf("CREATE DATABASE %s OWNER %s", f.database, f.user)))
	t.Cleanup(func() {
		// A test may have stopped its own server.
		_ = server.Exec(context.Background(), "postgres", "DROP DATABASE "+f.database+" WITH (FORCE)")
	})
	f.admin = f.connectTo(server.GetURL(f.database))
	return f
}

func withPoolSize(size int) func(*Options) {
	return func(options *Options) { options.Limits.PoolSize = size }
}

func (f *fixture) startProxy(configure ...func(*Options)) (*Proxy, string) {
	options := Options{
		Name: createName("proxy"), Source: must(conn.ParseURL(f.server.GetURL(f.database))), MetadataSchema: "metadata",
		MayHaveHandedOff: func(bool) bool { return false }, ListPeers: func() []Peer { return nil },
		Limits: config.Proxy{PoolSize: 1}.WithDefaults(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, apply := range configure {
		apply(&options)
	}
	proxy, listener := must(New(options)), must(net.Listen("tcp", "127.0.0.1:0"))
	go proxy.Serve(listener)
	f.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		proxy.Drain(ctx)
	})
	return proxy, listener.Addr().String()
}

func (f *fixture) getURL(address, user, password string, parameters ...string) string {
	return fmt.Sprintf("postgresql://%s:%s@%s/%s?%s", user, password, address, f.database, strings.Join(parameters, "&"))
}

func (f *fixture) getDirectAddress() string { return loopback.FormatAddress(f.server.Port) }

func (f *fixture) tryConnect(url string) (*pgx.Conn, error) {
	connection, err := pgx.Connect(f.ctx, url)
	if err == nil {
		f.Cleanup(func() { _ = connection.Close(context.Background()) })
	}
	return connection, err
}

func (f *fixture) connectTo(url string) *pgx.Conn {
	f.Helper()
	connection, err := f.tryConnect(url)
	f.requireNoError(err)
	return connection
}

func (f *fixture) connect(parameters ...string) *pgx.Conn {
	f.Helper()
	return f.connectTo(f.getURL(f.address, f.user, userPassword, parameters...))
}

func (f *fixture) connectDirectly() *pgx.Conn {
	f.Helper()
	return f.connectTo(f.getURL(f.getDirectAddress(), f.user, userPassword))
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireCode(err error, expected string) {
	f.Helper()
	if pgwire.GetCode(err) != expected {
		f.Fatalf("got the error %v, expected SQLSTATE %s", err, expected)
	}
}

func (f *fixture) tryExec(connection *pgx.Conn, sql string) error {
	_, err := connection.Exec(f.ctx, sql)
	return err
}

func (f *fixture) exec(connection *pgx.Conn, statements ...string) {
	f.Helper()
	for _, sql := range statements {
		if err := f.tryExec(connection, sql); err != nil {
			f.Fatalf("%s: %v", sql, err)
		}
	}
}

// queryValue returns the first column of the last row of a simple Query.
func (f *fixture) queryValue(connection *pgx.Conn, sql string) (value string) {
	f.Helper()
	results, err := connection.PgConn().Exec(f.ctx, sql).ReadAll()
	if err != nil {
		f.Fatalf("%s: %v", sql, err)
	}
	for _, row := range results[len(results)-1].Rows {
		value = string(row[0])
	}
	return value
}

func (f *fixture) requireValue(connection *pgx.Conn, sql, expected string) {
	f.Helper()
	if actual := f.queryValue(connection, sql); actual != expected {
		f.Fatalf("%s: got %q, expected %q", sql, actual, expected)
	}
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.Helper()
	for !isDone() {
		if f.ctx.Err() != nil {
			f.Fatal("timed out waiting until " + description)
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (f *fixture) waitForBusyCount(expected int) {
	f.Helper()
	f.waitUntil(fmt.Sprint(expected, " server connections are busy"), func() bool {
		return f.proxy.database.pool.GetStatistics().BusyCount == expected
	})
}

func (f *fixture) waitForWaiterCount(expected int) {
	f.Helper()
	f.waitUntil(fmt.Sprint(expected, " clients wait"), func() bool {
		return f.proxy.database.pool.GetStatistics().WaiterCount == expected
	})
}

func (f *fixture) waitForSleep() {
	f.Helper()
	f.waitUntil("a statement sleeps", func() bool {
		return f.queryValue(f.admin,
			"SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()") == "1"
	})
}

func (f *fixture) startExec(connection *pgx.Conn, sql string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.tryExec(connection, sql) }()
	return result
}

func (f *fixture) hijack(connection *pgx.Conn) *pgconn.HijackedConn {
	f.requireNoError(connection.PgConn().SyncConn(f.ctx))
	hijacked := must(connection.PgConn().Hijack())
	deadline, _ := f.ctx.Deadline()
	f.requireNoError(hijacked.Conn.SetDeadline(deadline))
	f.Cleanup(func() { _ = hijacked.Conn.Close() })
	return hijacked
}
