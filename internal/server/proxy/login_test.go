package proxy

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/system/process/serveruser"
)

// createCertificate returns a self-signed certificate for 127.0.0.1, and the paths of its files.
func createCertificate() (settings *tls.Config, certificatePath, keyPath string) {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	certificatePath, keyPath = filepath.Join(testDirectory, createName("certificate")), filepath.Join(testDirectory, createName("key"))
	check(os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o644))
	check(os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	if owner := must(serveruser.GetCredential()); owner != nil {
		check(os.Chown(keyPath, int(owner.Uid), int(owner.Gid)))
	}
	settings = &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(certificatePath, keyPath))}, RootCAs: x509.NewCertPool()}
	settings.RootCAs.AddCert(must(x509.ParseCertificate(encoded)))
	return settings, certificatePath, keyPath
}

func (f *fixture) createRole(prefix, attributes string) string {
	role := createName(prefix)
	f.exec(f.admin, "CREATE ROLE "+role+" LOGIN "+attributes)
	return role
}

func (f *fixture) requireLoginError(user, password, expectedCode string) {
	f.Helper()
	_, err := f.tryConnect(f.getURL(f.address, user, password))
	f.requireCode(err, expectedCode)
}

func TestClientLogsInWithSCRAMAsItsOwnRole(t *testing.T) {
	f := newFixture(t, withPoolSize(2))
	// The second transaction needs a connection that the proxy opens without the client.
	first, second := f.connect("require_auth=scram-sha-256"), f.connect("require_auth=scram-sha-256")
	f.exec(first, "BEGIN")
	f.requireValue(second, "SELECT session_user || ' ' || system_user", f.user+" md5:"+f.user)
	f.requireCode(f.tryExec(second, "TABLE pg_authid"), "42501")
	other := f.createRole("user", "PASSWORD 'other'")
	f.requireValue(f.connectTo(f.getURL(f.address, other, "other")), "SELECT session_user", other)
}

func TestLoginThatTheServerWouldRefuseIsRefused(t *testing.T) {
	f := newFixture(t)
	f.connect()
	f.requireLoginError(f.user, "wrong", pgwire.InvalidPassword)
	f.requireLoginError(f.user, "", pgwire.InvalidPassword)
	f.requireLoginError("absent", userPassword, pgwire.InvalidPassword)
	f.requireLoginError(f.createRole("user", ""), userPassword, pgwire.InvalidPassword)
	f.requireLoginError(f.createRole("user", "PASSWORD 'p' VALID UNTIL '2000-01-01'"), "p", pgwire.InvalidPassword)
	f.requireLoginError(f.createRole("rejected", "PASSWORD 'p'"), "p", pgwire.InvalidAuthorization)
	_, err := f.tryConnect(f.getURL(f.address, f.user, userPassword, "dbname=postgres"))
	f.requireCode(err, pgwire.InvalidCatalogName)
	_, err = f.tryConnect(f.getURL(f.address, f.user, userPassword, "replication=database"))
	f.requireCode(err, pgwire.FeatureNotSupported)
}

func TestChangeOfRoleAppliesToTheNextLogin(t *testing.T) {
	f := newFixture(t)
	for change, expectedCode := range map[string]string{
		"ALTER ROLE %s PASSWORD 'new'": pgwire.InvalidPassword, "ALTER ROLE %s NOLOGIN": pgwire.InvalidAuthorization,
		"DROP ROLE %s": pgwire.InvalidPassword,
	} {
		role := f.createRole("user", "PASSWORD 'old'")
		f.exec(f.connectTo(f.getURL(f.address, role, "old")), "SELECT 1")
		f.exec(f.admin, fmt.Sprintf(change, role))
		f.requireLoginError(role, "old", expectedCode)
	}
	f.exec(f.connect(), "SELECT 1")
	f.exec(f.admin, "ALTER ROLE "+f.user+" SET work_mem = '7MB'")
	f.requireValue(f.connect(), "SHOW work_mem", "7MB")
	f.exec(f.admin, "REVOKE CONNECT ON DATABASE "+f.database+" FROM PUBLIC, "+f.user)
	f.requireLoginError(f.user, userPassword, "42501")
}

func TestTrustedUserNeedsNoPasswordOnLoopback(t *testing.T) {
	f := newFixture(t)
	role := f.createRole("trusted", "")
	f.requireValue(f.connectTo(f.getURL(f.address, role, "", "require_auth=none")), "SELECT session_user", role)
	f.exec(f.admin, "DROP ROLE "+role)
	f.requireLoginError(role, "", pgwire.InvalidAuthorization)
}

// remoteListener makes its loopback clients appear to be on another host.
type remoteListener struct{ net.Listener }

type remoteConnection struct{ *net.TCPConn }

func (l remoteListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return remoteConnection{connection.(*net.TCPConn)}, nil
}

func (remoteConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestRemoteClientNeedsTLSAndPassword(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.TLS, _, _ = createCertificate() })
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go f.proxy.Serve(remoteListener{listener})
	f.address = listener.Addr().String()
	_, err := f.tryConnect(f.getURL(f.address, f.user, userPassword, "sslmode=disable"))
	f.requireCode(err, pgwire.InvalidAuthorization)
	role := f.createRole("trusted", "PASSWORD 'p'")
	_, err = f.tryConnect(f.getURL(f.address, role, "", "sslmode=require"))
	f.requireCode(err, pgwire.InvalidPassword)
	f.exec(f.connectTo(f.getURL(f.address, role, "p", "sslmode=require")), "SELECT 1")
}

func TestServerChecksPasswordThatTheProxyCannot(t *testing.T) {
	f := newFixture(t)
	f.exec(f.admin, "SET password_encryption = md5")
	legacy := f.createRole("user", "PASSWORD 'p'")
	f.exec(f.admin, "RESET password_encryption")
	for _, role := range []string{legacy, f.createRole("cleartext", "PASSWORD 'p'")} {
		f.requireValue(f.connectTo(f.getURL(f.address, role, "p")), "SELECT session_user", role)
		f.requireLoginError(role, "wrong", pgwire.InvalidPassword)
	}
	// This proxy's own role cannot read the verifiers.
	unprivileged := f.getURL(f.getDirectAddress(), f.createRole("user", "PASSWORD 'p'"), "p")
	_, f.address = f.startProxy(func(options *Options) { options.Source = must(conn.ParseURL(unprivileged)) })
	f.requireValue(f.connect(), "SELECT session_user", f.user)
	f.exec(f.admin, "ALTER ROLE "+f.user+" PASSWORD 'new'")
	f.requireLoginError(f.user, userPassword, pgwire.InvalidPassword)
}

func TestTLSWithChannelBindingOnBothSides(t *testing.T) {
	t.Parallel()
	_, serverCertificate, serverKey := createCertificate()
	server := createServer(fmt.Sprintf("ssl = on\nssl_cert_file = '%s'\nssl_key_file = '%s'", serverCertificate, serverKey))
	t.Cleanup(startServer(server))
	f := newDatabaseFixture(t, server)
	proxyTLS, proxyCertificate, _ := createCertificate()
	const strict = "sslmode=verify-full&channel_binding=require&sslrootcert="
	f.proxy, f.address = f.startProxy(func(options *Options) {
		options.TLS = proxyTLS
		options.Source = must(conn.ParseURL(f.getURL(f.getDirectAddress(), "tablesplit", server.Password, strict+serverCertificate)))
	})
	for _, negotiation := range []string{"postgres", "direct"} {
		client := f.connect(strict+proxyCertificate, "sslnegotiation="+negotiation)
		f.requireValue(client, "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", "t")
		f.requireValue(client, "SELECT length(max(repeat('x', 1000000)))", "1000000")
		result := f.startExec(client, "SELECT pg_sleep(60)")
		f.waitForSleep()
		f.requireNoError(client.PgConn().CancelRequest(f.ctx))
		f.requireCode(<-result, pgwire.QueryCanceled)
	}
}

func TestProtocolVersionIsNegotiated(t *testing.T) {
	f := newFixture(t)
	for version, keyLength := range map[string]int{"3.0": 4, "3.2": 32} {
		client := f.connect("min_protocol_version="+version, "max_protocol_version="+version)
		if actual := len(client.PgConn().SecretKey()); actual != keyLength {
			t.Errorf("protocol %s has a cancel key of %d bytes, expected %d", version, actual, keyLength)
		}
	}
	parameters := pgwire.EncodeParameters(pgwire.Parameter{Name: "user", Value: f.user}, pgwire.Parameter{Name: "_pq_.new", Value: "1"})
	startup := pgwire.Startup{Code: pgproto3.ProtocolVersion30 + 9999, Body: []byte(parameters + "\x00")}
	var answers [][]byte
	for _, address := range []string{f.getDirectAddress(), f.address} {
		socket := f.dial(address)
		must(socket.Write(startup.Encode()))
		_, body, err := pgwire.ReadLoginMessage(socket)
		f.requireNoError(err)
		answers = append(answers, body)
	}
	// A server before version 18 offers 3.0.
	answers[0][3] = newestMinorVersion
	if !slices.Equal(answers[0], answers[1]) {
		t.Fatalf("got the negotiation %q, expected %q", answers[1], answers[0])
	}
}

func (f *fixture) dial(address string) net.Conn {
	socket := must(net.Dial("tcp", address))
	check(socket.SetDeadline(time.Now().Add(testTimeout)))
	f.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (f *fixture) sendCancel(address string, client *pgx.Conn, secret []byte) {
	socket := f.dial(address)
	request := &pgproto3.CancelRequest{ProcessID: client.PgConn().PID(), SecretKey: secret}
	must(socket.Write(pgwire.AppendEncoded(nil, request)))
	if byteCount, _ := socket.Read(make([]byte, 1)); byteCount > 0 {
		f.Fatal("the cancel request got an answer")
	}
}

func TestCancelHitsOnlyItsOwnStatement(t *testing.T) {
	f := newFixture(t)
	earlier, running, waiting := f.connect(), f.connect(), f.connect()
	f.exec(earlier, "SELECT 1")
	f.exec(f.admin, "SELECT pg_advisory_lock(1)")
	runningResult := f.startExec(running, "SELECT pg_advisory_xact_lock(1)")
	f.waitUntil("the statement is blocked", func() bool {
		return f.queryValue(f.admin, "SELECT count(*) FROM pg_stat_activity WHERE pg_backend_pid() = ANY(pg_blocking_pids(pid))") == "1"
	})
	waitingResult := f.startExec(waiting, "SELECT 1")
	f.waitForWaiterCount(1)
	f.sendCancel(f.address, earlier, earlier.PgConn().SecretKey())
	f.sendCancel(f.address, running, earlier.PgConn().SecretKey())
	f.sendCancel(f.address, waiting, waiting.PgConn().SecretKey())
	f.requireCode(<-waitingResult, pgwire.QueryCanceled)
	f.exec(f.admin, "SELECT pg_advisory_unlock(1)")
	f.requireNoError(<-runningResult)
	f.exec(waiting, "SELECT 1")
}

func TestCancelIsForwardedToTheSessionsProxy(t *testing.T) {
	f := newFixture(t, func(options *Options) { options.Name = "first" })
	_, otherAddress := f.startProxy(func(options *Options) {
		options.Name, options.ListPeers = "second", func() []Peer { return []Peer{{Name: "first", Address: f.address}} }
	})
	client := f.connect()
	result := f.startExec(client, "SELECT pg_sleep(60)")
	f.waitForSleep()
	f.sendCancel(otherAddress, client, client.PgConn().SecretKey())
	f.requireCode(<-result, pgwire.QueryCanceled)
}
