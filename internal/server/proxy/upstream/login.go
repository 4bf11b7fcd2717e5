package upstream

import (
	"crypto/md5"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/scram"
)

var (
	// ErrPasswordRequired means that the server asks for a password, and the Login has none that fits.
	ErrPasswordRequired = pgwire.NewError(pgwire.InvalidPassword, "the server requires a password")
	// ErrPlaintextRequired is the ErrPasswordRequired of a method that SCRAM keys cannot satisfy.
	ErrPlaintextRequired = fmt.Errorf("%w by a method other than SCRAM", ErrPasswordRequired)
	// errNotReady is explained at Login.WarmUpQuery.
	errNotReady = pgwire.NewError(pgwire.CannotConnectNow, "the database lacks the objects of the warm-up")
)

// Login is a client's identity. It has SCRAM keys, a password or neither.
type Login struct {
	User string
	// Parameters has the other startup parameters, from pgwire.EncodeParameters.
	Parameters string
	Keys       scram.Keys
	Password   string
	// SourceDefaults has the startup parameters by which a shard's server gives the role its defaults on the source.
	SourceDefaults string
	// ShownSettings has the names for Connection.Settings.
	ShownSettings []string
	// WarmUpQuery, unless empty, fills the backend's caches. It runs last, and only for a role that may use PL/pgSQL.
	// If it returns a row, the login fails with errNotReady. Its own failure is ignored.
	WarmUpQuery string
}

// Connection is ready for a query.
type Connection struct {
	net.Conn
	// Host has the resolved address.
	Host Host
	// CancelKey is the body of BackendKeyData.
	CancelKey []byte
	// Parameters has what the server has reported by ParameterStatus.
	Parameters []pgwire.Parameter
	// Settings has the value of each of Login.ShownSettings.
	Settings []pgwire.Parameter
	// HasCheckedPassword is false if the server has asked for none.
	HasCheckedPassword bool
	// IsTrusted means that the server has checked nothing, not even the user of the operating system.
	IsTrusted bool
	// CanUnlock is false if the role may not call pg_advisory_unlock_all.
	CanUnlock bool
	// CanCleanSelectively is false if the role may not use PL/pgSQL, pg_prepared_statement or setseed.
	CanCleanSelectively bool
	// CanReadSettings is false unless every role may call current_setting.
	CanReadSettings bool
	// CanSetSettings is false if the role may not call set_config.
	CanSetSettings bool
	// HasLoginTrigger means that the backend may have had state before its first statement.
	HasLoginTrigger bool
	Defaults        []Default
}

func (c *Connection) logIn(login Login, needsBinding bool) error {
	body := pgwire.EncodeParameters(pgwire.Parameter{Name: "user", Value: login.User}) + login.Parameters + "\x00"
	if _, err := c.Write(pgwire.Startup{Code: pgproto3.ProtocolVersion30, Body: []byte(body)}.Encode()); err != nil {
		return err
	}
	exchange := authentication{login: login, needsBinding: needsBinding}
	exchange.scram = scram.Client{Keys: login.Keys, Password: login.Password}
	if encrypted, hasTLS := c.Conn.(*tls.Conn); hasTLS {
		exchange.scram.BindingData = scram.GetBindingData(encrypted.ConnectionState().PeerCertificates[0])
	}
	for {
		messageType, body, err := pgwire.ReadLoginMessage(c)
		if err != nil {
			return err
		}
		switch messageType {
		case pgwire.ErrorResponse:
			return pgwire.DecodeError(body)
		case pgwire.Authentication:
			if err := c.answerChallenge(&exchange, body); err != nil {
				return err
			}
		case pgwire.BackendKeyData:
			c.CancelKey = body
		case pgwire.ParameterStatus:
			c.RecordParameter(body)
		case pgwire.ReadyForQuery:
			if slices.Contains(c.Parameters, pgwire.Parameter{Name: "in_hot_standby", Value: "on"}) {
				return errors.New("the server is a standby")
			}
			if err := c.readPrivileges(login.ShownSettings); err != nil {
				return err
			}
			if err := c.readDefaults(); err != nil {
				return err
			}
			return c.warmUp(login.WarmUpQuery)
		}
	}
}

func (c *Connection) warmUp(query string) (result error) {
	if query == "" || !c.CanCleanSelectively {
		return nil
	}
	if err := c.runQuery(query, func(*pgwire.Fields) { result = errNotReady }); pgwire.GetCode(err) == "" && err != nil {
		return err
	}
	return result
}

// Terminate closes the connection.
func (c *Connection) Terminate() {
	// If these fail, the connection has ended anyway.
	_, _ = c.Write(pgwire.AppendHeader(nil, pgwire.Terminate, 0))
	_ = c.Close()
}

const privilegesQuery = `SELECT system_user IS NULL,
	pg_catalog.has_function_privilege('pg_catalog.pg_advisory_unlock_all()', 'EXECUTE'),
	CASE WHEN pg_catalog.to_regproc('pg_catalog.plpgsql_inline_handler') IS NOT NULL
		THEN pg_catalog.has_language_privilege('plpgsql', 'USAGE')
			AND pg_catalog.has_function_privilege('pg_catalog.pg_prepared_statement()', 'EXECUTE')
			AND pg_catalog.has_function_privilege('pg_catalog.setseed(float8)', 'EXECUTE') END,
	pg_catalog.has_function_privilege('public', 'pg_catalog.current_setting(text)', 'EXECUTE'),
	pg_catalog.has_function_privilege('pg_catalog.set_config(text, text, bool)', 'EXECUTE'),
	EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtevent = 'login' AND evtenabled <> 'D')`

// readPrivileges sets IsTrusted and the role's privileges. Like trust, peer and ident ask for no password.
func (c *Connection) readPrivileges(settingNames []string) error {
	query := resetCommands + strings.Join(append([]string{privilegesQuery}, settingNames...), "; SHOW ") + "; ROLLBACK"
	return c.runQuery(query, func(fields *pgwire.Fields) {
		if fields.ReadCount() == 1 && len(c.Settings) < len(settingNames) {
			name := settingNames[len(c.Settings)]
			c.Settings = append(c.Settings, pgwire.Parameter{Name: name, Value: string(fields.ReadValue())})
			return
		}
		for _, flag := range []*bool{
			&c.IsTrusted, &c.CanUnlock, &c.CanCleanSelectively, &c.CanReadSettings, &c.CanSetSettings, &c.HasLoginTrigger,
		} {
			*flag = string(fields.ReadValue()) == "t"
		}
	})
}

// RecordParameter applies the body of a ParameterStatus to Parameters.
func (c *Connection) RecordParameter(body []byte) {
	fields := pgwire.Fields{Rest: body}
	name, value := fields.ReadString(), fields.ReadString()
	for i := range c.Parameters {
		if c.Parameters[i].Name == string(name) {
			c.Parameters[i].Value = string(value)
			return
		}
	}
	c.Parameters = append(c.Parameters, pgwire.Parameter{Name: string(name), Value: string(value)})
}

func (c *Connection) answerChallenge(exchange *authentication, body []byte) error {
	if len(body) < 4 {
		return errors.New("the server sent a malformed authentication request")
	}
	answer, err := exchange.computeAnswer(binary.BigEndian.Uint32(body), string(body[4:]))
	if err != nil || answer == nil {
		return err
	}
	c.HasCheckedPassword = true
	_, err = c.Write(pgwire.AppendEncoded(nil, answer))
	return err
}

type authentication struct {
	login Login
	scram scram.Client
	// isSCRAMOpen holds from the first message of SCRAM until the server has proved that it has the verifier.
	isSCRAMOpen bool
	// needsBinding holds until SCRAM has begun with channel binding, if the URL requires that.
	needsBinding bool
}

func (a *authentication) computeAnswer(method uint32, challenge string) (pgproto3.Message, error) {
	if a.needsBinding && (method != pgproto3.AuthTypeSASL || a.scram.BindingData == nil ||
		!strings.Contains(challenge, scram.MechanismWithBinding)) {
		return nil, errors.New("the URL has channel_binding=require, and the server does not offer it")
	}
	switch method {
	case pgproto3.AuthTypeOk:
		if a.isSCRAMOpen {
			return nil, scram.ErrWrongProof
		}
		return nil, nil
	case pgproto3.AuthTypeCleartextPassword, pgproto3.AuthTypeMD5Password:
		if a.login.Password == "" {
			return nil, ErrPlaintextRequired
		}
		if method == pgproto3.AuthTypeCleartextPassword {
			return &pgproto3.PasswordMessage{Password: a.login.Password}, nil
		}
		salted := fmt.Appendf(nil, "%x%s", md5.Sum([]byte(a.login.Password+a.login.User)), challenge)
		return &pgproto3.PasswordMessage{Password: fmt.Sprintf("md5%x", md5.Sum(salted))}, nil
	case pgproto3.AuthTypeSASL:
		if a.login.Password == "" && a.login.Keys.ClientKey == nil {
			return nil, ErrPasswordRequired
		}
		mechanism, clientFirst := a.scram.Start(strings.Split(challenge, "\x00"))
		a.isSCRAMOpen, a.needsBinding = true, false
		return &pgproto3.SASLInitialResponse{AuthMechanism: mechanism, Data: []byte(clientFirst)}, nil
	case pgproto3.AuthTypeSASLContinue:
		clientFinal, err := a.scram.Continue(challenge)
		return &pgproto3.SASLResponse{Data: []byte(clientFinal)}, err
	case pgproto3.AuthTypeSASLFinal:
		a.isSCRAMOpen = false
		return nil, a.scram.Finish(challenge)
	default:
		return nil, pgwire.NewError(pgwire.InvalidAuthorization,
			"the server requires authentication method %d, which the proxy does not support", method)
	}
}
