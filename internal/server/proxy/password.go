package proxy

import (
	"crypto/tls"
	"errors"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/scram"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// sendChallenge returns the body of the client's answer.
func sendChallenge(client net.Conn, challenge pgproto3.Message) (*pgwire.Fields, error) {
	if _, err := client.Write(pgwire.AppendEncoded(nil, challenge)); err != nil {
		return nil, err
	}
	messageType, body, err := pgwire.ReadLoginMessage(client)
	if err != nil {
		return nil, err
	}
	if messageType != pgwire.Password {
		return nil, pgwire.NewError(pgwire.ProtocolViolation, "expected a password, got message type %q", messageType)
	}
	return &pgwire.Fields{Rest: body}, nil
}

func askForPassword(client net.Conn) (string, error) {
	answer, err := sendChallenge(client, &pgproto3.AuthenticationCleartextPassword{})
	if err != nil {
		return "", err
	}
	return string(answer.ReadString()), nil
}

// exchangeSCRAM verifies the client's password against the server's own verifier, and returns the keys for the server.
func (a *authenticator) exchangeSCRAM(client net.Conn, user string, role source.Role) (keys scram.Keys, err error) {
	defer func() {
		if errors.Is(err, scram.ErrMalformed) {
			err = pgwire.NewError(pgwire.ProtocolViolation, "%v", err)
		}
	}()
	verifier, isValid := scram.ParseVerifier(role.Verifier)
	if !isValid {
		verifier = scram.NewMockVerifier(a.mockSecret, user)
	}
	server := scram.Server{Verifier: verifier}
	if _, hasTLS := client.(*tls.Conn); hasTLS {
		server.BindingData = a.bindingData
	}
	answer, err := sendChallenge(client, &pgproto3.AuthenticationSASL{AuthMechanisms: server.ListMechanisms()})
	if err != nil {
		return keys, err
	}
	serverFirst, err := server.Start(string(answer.ReadString()), string(answer.ReadValue()))
	if err != nil {
		return keys, err
	}
	answer, err = sendChallenge(client, &pgproto3.AuthenticationSASLContinue{Data: []byte(serverFirst)})
	if err != nil {
		return keys, err
	}
	serverFinal, keys, err := server.Finish(string(answer.Rest))
	if err != nil {
		return keys, err
	}
	_, err = client.Write(pgwire.AppendEncoded(nil, &pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)}))
	return keys, err
}
