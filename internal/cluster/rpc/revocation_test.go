package rpc

import (
	"sync/atomic"
	"testing"
)

func TestTokenThatIsRevokedDuringItsHandshakeServesNoCall(t *testing.T) {
	var server *Server
	var isRevoked atomic.Bool
	server = NewServer(ServerOptions{Authenticate: func(token string) (Identity, bool) {
		isValid := !isRevoked.Swap(true)
		if isValid {
			server.Reauthenticate()
		}
		return Identity{Name: token, Right: RightWrite}, isValid
	}})
	server.HandleAsync("echo", RightWrite, func(request Request, reply func([]byte, error)) { reply(request.Body, nil) })
	listener := listen(t)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	if _, err := newTestPool(t, "write").Call(t.Context(), listener.Addr().String(), 0, "echo", nil); err == nil {
		t.Fatal("the call succeeded, expected an error")
	}
}
