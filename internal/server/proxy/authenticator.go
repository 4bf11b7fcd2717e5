package proxy

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
	"github.com/tablesplit/tablesplit/internal/server/proxy/scram"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

const (
	// loginReuseTime is how long the server's answer to a login also answers equal ones. It is the delay of a change
	// of pg_hba.conf. A change of the role has none.
	loginReuseTime = time.Second
	// maxServerLoginCount limits the connections that logins open beyond the pool's size.
	maxServerLoginCount = 4
	maxLoginResultCount = 1024
)

// identity is the result of a login.
type identity struct {
	login upstream.Login
	key   pool.Key
	// parameters is what the server reports to a new connection.
	parameters []pgwire.Parameter
	// These are as in upstream.Connection.
	hasCheckedPassword, isTrusted, hasLoginTrigger, canSetSettings bool
	defaults                                                       loginDefaults
	// routingSettings has the values of a new connection.
	routingSettings routingSettings
}

func (i *identity) listParameters(applicationName string) []pgwire.Parameter {
	parameters := slices.Clone(i.parameters)
	for index := range parameters {
		if parameters[index].Name == "application_name" && applicationName != "" {
			parameters[index].Value = applicationName
		}
	}
	return parameters
}

// authenticator admits a client only if the server would accept it as the same role with the same proof.
type authenticator struct {
	proxy *Proxy
	// clientTLS and bindingData are nil without a certificate.
	clientTLS   *tls.Config
	bindingData []byte
	mockSecret  []byte

	serverLogins singleflight.Group
	loginPermits chan struct{}
	mutex        sync.Mutex
	results      map[string]loginResult
}

type loginResult struct {
	identity *identity
	err      error
	expiry   time.Time
}

func newAuthenticator(p *Proxy, mockSecret []byte) (*authenticator, error) {
	a := &authenticator{
		proxy: p, mockSecret: mockSecret, loginPermits: make(chan struct{}, maxServerLoginCount),
		results: map[string]loginResult{},
	}
	if p.options.TLS == nil {
		return a, nil
	}
	a.clientTLS = &tls.Config{
		Certificates: p.options.TLS.Certificates, MinVersion: tls.VersionTLS12,
		NextProtos: []string{pgwire.ALPNProtocol}, SessionTicketsDisabled: true,
	}
	certificate, err := x509.ParseCertificate(a.clientTLS.Certificates[0].Certificate[0])
	if err != nil {
		return nil, err
	}
	a.bindingData = scram.GetBindingData(certificate)
	return a, nil
}

func (a *authenticator) authenticate(client net.Conn, request startupRequest) (*identity, error) {
	role, err := a.readRole(request.user)
	if err != nil {
		a.proxy.options.Logger.Warn("the proxy cannot read a role from the source", "error", err)
		return nil, pgwire.NewError(pgwire.CannotConnectNow, "the proxy cannot query the source; its log has the cause")
	}
	login := upstream.Login{User: request.user, Parameters: request.parameters}
	// A login without a password shows what the server requires.
	trusted, err := a.logInToServer(login, role)
	isLocal := isLoopback(client.RemoteAddr())
	switch {
	case err == nil && isLocal && trusted.isTrusted:
		return trusted, nil
	case err != nil && !errors.Is(err, upstream.ErrPasswordRequired) && isLocal:
		return nil, err
	}
	failure := pgwire.NewError(pgwire.InvalidPassword, "password authentication failed for user %q", request.user)
	needsPlaintext := !role.CanReadVerifier || strings.HasPrefix(role.Verifier, "md5") ||
		errors.Is(err, upstream.ErrPlaintextRequired) || a.proxy.hasOtherVerifier(request.user, role.Verifier)
	if needsPlaintext {
		login.Password, err = askForPassword(client)
	} else {
		login.Keys, err = a.exchangeSCRAM(client, request.user, role)
	}
	if errors.Is(err, scram.ErrWrongProof) || err == nil && needsPlaintext && login.Password == "" {
		return nil, failure
	}
	if err != nil {
		return nil, err
	}
	verified, err := a.logInToServer(login, role)
	if err == nil && needsPlaintext && !verified.hasCheckedPassword {
		return nil, pgwire.NewError(pgwire.InvalidAuthorization,
			"the server asks the proxy for no password of user %q, and the proxy cannot check one", request.user)
	}
	return verified, err
}

// readRole also sizes the pool at the first login, which is when the server is known to be up.
func (a *authenticator) readRole(name string) (source.Role, error) {
	p := a.proxy
	if p.database.pool.GetStatistics().Size == 0 {
		connectionLimit, err := p.source.ReadConnectionLimit()
		if err != nil {
			return source.Role{}, err
		}
		p.database.pool.SetSize(computeDefaultPoolSize(connectionLimit, len(p.options.ListPeers())+1))
	}
	return p.source.ReadRole(strings.ToValidUTF8(name, "?"))
}

// logInToServer returns the server's answer to a login.
func (a *authenticator) logInToServer(login upstream.Login, role source.Role) (*identity, error) {
	// A key has the role's version, so a new session never gets a connection from before a change of the role.
	key := strings.Join([]string{login.User, role.Version, login.Parameters}, "\x00\x00")
	login.SourceDefaults = encodeDefaults(role.Settings, login.Parameters)
	if login.Password != "" {
		// Without the verifier, only the server can tell that a password has changed.
		return a.openFirstConnection(login, key)
	}
	resultKey := key + "\x00" + string(login.Keys.ClientKey)
	a.mutex.Lock()
	result := a.results[resultKey]
	a.mutex.Unlock()
	if time.Now().Before(result.expiry) {
		return result.identity, result.err
	}
	shared, err, _ := a.serverLogins.Do(resultKey, func() (any, error) {
		result := loginResult{expiry: time.Now().Add(loginReuseTime)}
		result.identity, result.err = a.openFirstConnection(login, key)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		// The pool itself may hold the connections that the server allows.
		last, hasLast := a.results[resultKey]
		if hasLast && pgwire.GetCode(result.err) == pgwire.TooManyConnections {
			result.identity, result.err = last.identity, last.err
		}
		if len(a.results) >= maxLoginResultCount {
			clear(a.results)
		}
		if result.err == nil || errors.Is(result.err, upstream.ErrPasswordRequired) {
			a.results[resultKey] = result
		} else {
			delete(a.results, resultKey)
		}
		return result.identity, result.err
	})
	return shared.(*identity), err
}

// openFirstConnection needs no slot of the pool, so a client can log in while all are taken.
func (a *authenticator) openFirstConnection(login upstream.Login, key string) (*identity, error) {
	a.loginPermits <- struct{}{}
	defer func() { <-a.loginPermits }()
	database := a.proxy.database
	login.ShownSettings = listShownSettings(login)
	connection, err := database.connect(login, "")
	login.ShownSettings = nil
	if err != nil {
		return nil, err
	}
	opened := &identity{
		login: login, key: unique.Make(key), parameters: slices.Clone(connection.Parameters),
		hasCheckedPassword: connection.HasCheckedPassword, isTrusted: connection.IsTrusted,
		hasLoginTrigger: connection.HasLoginTrigger, canSetSettings: connection.CanSetSettings,
		defaults: encodeLoginDefaults(connection.Defaults),
	}
	for _, shown := range connection.Settings {
		opened.routingSettings = opened.routingSettings.override([]setting{{name: shown.Name, value: shown.Value}})
	}
	spare := database.pool.AcquireSpare(opened.key)
	if spare == nil {
		connection.Terminate()
		return opened, nil
	}
	if err := database.adopt(spare, connection); err != nil {
		return nil, err
	}
	database.pool.Release(spare, false)
	return opened, nil
}
