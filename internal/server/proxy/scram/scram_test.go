package scram

import (
	"bytes"
	"errors"
	"testing"
)

func TestExchange(t *testing.T) {
	keys, err := DeriveKeys("password", []byte("salt"), 16)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		client        Client
		serverBinding []byte
		// offered replaces the server's mechanisms.
		offered  []string
		expected error
	}{
		"password":            {client: Client{Password: "password"}},
		"keys":                {client: Client{Keys: keys}},
		"wrong password":      {client: Client{Password: "wrong"}, expected: ErrWrongProof},
		"binding":             {client: Client{Keys: keys, BindingData: []byte("a")}, serverBinding: []byte("a")},
		"another certificate": {client: Client{Keys: keys, BindingData: []byte("a")}, serverBinding: []byte("b"), expected: ErrMalformed},
		"removed offer": {
			client: Client{Keys: keys, BindingData: []byte("a")}, serverBinding: []byte("a"), offered: []string{Mechanism}, expected: ErrMalformed,
		},
	} {
		server := Server{Verifier: keys.Verifier, BindingData: test.serverBinding}
		if test.offered == nil {
			test.offered = server.ListMechanisms()
		}
		recovered, err := runExchange(&test.client, &server, test.offered)
		if !errors.Is(err, test.expected) || err == nil && !bytes.Equal(recovered.ClientKey, keys.ClientKey) {
			t.Errorf("%s: got the key %x and the error %v, expected the error %v", name, recovered.ClientKey, err, test.expected)
		}
	}
}

func runExchange(client *Client, server *Server, offered []string) (Keys, error) {
	serverFirst, err := server.Start(client.Start(offered))
	if err != nil {
		return Keys{}, err
	}
	clientFinal, err := client.Continue(serverFirst)
	if err != nil {
		return Keys{}, err
	}
	serverFinal, keys, err := server.Finish(clientFinal)
	if err != nil {
		return Keys{}, err
	}
	return keys, client.Finish(serverFinal)
}

func FuzzServer(f *testing.F) {
	f.Add("n,,n=,r=nonce", "c=biws,r=nonce,p=AAAA")
	f.Fuzz(func(t *testing.T, clientFirst, clientFinal string) {
		ParseVerifier(clientFirst)
		server := Server{Verifier: NewMockVerifier([]byte("secret"), "user")}
		if _, err := server.Start(Mechanism, clientFirst); err != nil {
			return
		}
		if _, _, err := server.Finish(clientFinal); err == nil {
			t.Fatal("a proof matches the mock verifier")
		}
	})
}
