package rpc

import (
	"bufio"
	"net"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// startWithOptions returns a server whose method "version" returns its cluster version.
func startWithOptions(t *testing.T, options ServerOptions, listener net.Listener) *Server {
	options.Authenticate = func(token string) (Identity, bool) {
		right, err := ParseRight(token)
		return Identity{Name: token, Right: right}, err == nil
	}
	server := NewServer(options)
	server.HandleAsync("version", RightRead, func(_ Request, reply func([]byte, error)) {
		reply([]byte{byte(options.Version.GetActive())}, nil)
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return server
}

// callDirectly makes a call without a body, before anything else uses the connection.
func (s *clientSocket) callDirectly(method string) ([]byte, error) {
	if err := s.writer.write(kindCall, 0, 0, method); err != nil {
		return nil, err
	}
	answer, err := s.readHeader()
	if err != nil {
		return nil, err
	}
	body, err := readBody(s.reader, s.writer.codec, answer, nil)
	if err == nil && answer.kind != kindResult {
		return nil, decodeError(body)
	}
	return body, err
}

func dialAsOldestRelease(t *testing.T, listener net.Listener, token string) (*clientSocket, error) {
	return dialWithVersion(t, listener, token, clusterversion.Oldest)
}

func dialWithVersion(t *testing.T, listener net.Listener, token string, version clusterversion.Version) (*clientSocket, error) {
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	socket := &clientSocket{reader: bufio.NewReader(conn), writer: frameWriter{conn: conn}}
	hello := append(appendHeader(appendPreamble(nil, "test"), kindHello, uint32(version), 0, "", len(token)), token...)
	if _, err := conn.Write(hello); err != nil {
		t.Fatal(err)
	}
	answer, err := readHeader(socket.reader)
	if err != nil {
		t.Fatal(err)
	}
	body, err := readBody(socket.reader, nil, answer, nil)
	if answer.kind == kindError {
		err = decodeError(body)
	}
	return socket, err
}

func TestConnectionNeedsTheSameLayout(t *testing.T) {
	listener := listen(t)
	startWithOptions(t, ServerOptions{Layout: Layout{RowHash: "rows", SettingsHash: "settings"}}, listener)
	for hashes, expected := range map[[2]string]failure.Code{
		{"rows", "settings"}: 0, {"rows", ""}: 0, {"", ""}: 0,
		{"other", ""}: failure.Unavailable, {"rows", "other"}: failure.Unavailable,
	} {
		pool := newTestPool(t, "node")
		pool.SetLayout(Layout{RowHash: hashes[0], SettingsHash: hashes[1]})
		_, callErr := pool.Call(t.Context(), listener.Addr().String(), 0, "version", nil)
		for _, err := range []error{callErr, pool.Send(t.Context(), listener.Addr().String(), "version")} {
			if failure.CodeOf(err) != expected || err != nil && !strings.Contains(err.Error(), "another schema") {
				t.Errorf("the layout %q has error %v, expected code %d", hashes, err, expected)
			}
		}
	}
}

func TestVersionPrecedesTheNextFrameInBothDirections(t *testing.T) {
	for _, bodyBytes := range []int{0, largeBodyBytes} {
		for raisedEnd := range 2 {
			listener := listen(t)
			gates := []*clusterversion.Gate{clusterversion.NewGate(clusterversion.Oldest, nil), clusterversion.NewGate(clusterversion.Oldest, nil)}
			startWithOptions(t, ServerOptions{Version: gates[0]}, listener)
			pool := NewPool(PoolOptions{Token: "node", Version: gates[1], AssumesLiveServers: true})
			defer pool.Close()
			for _, expected := range []clusterversion.Version{clusterversion.Oldest, clusterversion.Newest} {
				expectCode(t, gates[raisedEnd].Raise(expected), 0)
				result, err := pool.Call(t.Context(), listener.Addr().String(), 0, "version", make([]byte, bodyBytes))
				if expectCode(t, err, 0); result[0] != byte(expected) || gates[1].GetActive() != expected {
					t.Errorf("the handler saw version %d and the caller %d, expected %d", result[0], gates[1].GetActive(), expected)
				}
			}
		}
	}
}

func TestRaisedVersionCutsOffOlderNodesButNotClients(t *testing.T) {
	listener, gate := listen(t), clusterversion.NewGate(clusterversion.Oldest, nil)
	startWithOptions(t, ServerOptions{Version: gate}, listener)
	sockets := map[string]*clientSocket{}
	for _, token := range []string{"node", "admin"} {
		socket, err := dialAsOldestRelease(t, listener, token)
		expectCode(t, err, 0)
		sockets[token] = socket
	}
	expectCode(t, sockets["admin"].writer.write(kindVersion, 0, uint32(clusterversion.Newest), ""), 0)
	if result, err := sockets["admin"].callDirectly("version"); err != nil || result[0] != byte(clusterversion.Oldest) {
		t.Fatalf("after a client's announcement the version is %v with error %v, expected %d", result, err, clusterversion.Oldest)
	}
	expectCode(t, gate.Raise(clusterversion.Newest), 0)
	for token, socket := range sockets {
		_, callErr := socket.callDirectly("version")
		_, dialErr := dialAsOldestRelease(t, listener, token)
		if isNode := token == "node"; (callErr != nil) != isNode || (dialErr != nil) != isNode {
			t.Errorf("the %s token's call returns %v, and its new connection %v", token, callErr, dialErr)
		}
	}
}

func TestReleasesBeforeTheOldestVersionAreRefusedWithTheUpgradeStep(t *testing.T) {
	listener := listen(t)
	startWithOptions(t, ServerOptions{Version: clusterversion.NewGate(clusterversion.Oldest, nil)}, listener)
	for _, token := range []string{"node", "write"} {
		for version := range clusterversion.Oldest {
			_, err := dialWithVersion(t, listener, token, version)
			if !failure.Is(err, failure.Refused) || !strings.Contains(err.Error(), "stop all nodes") {
				t.Errorf("the %s token of version %d gets %v, expected the upgrade step", token, version, err)
			}
		}
	}
}

func TestClientsBeyondTheLimitAreRefusedUntilOneLeaves(t *testing.T) {
	listener := listen(t)
	server := startWithOptions(t, ServerOptions{MaxConnectionCount: 2, MaxClientCount: 1}, listener)
	first, err := dialAsOldestRelease(t, listener, "write")
	expectCode(t, err, 0)
	_, err = dialAsOldestRelease(t, listener, "write")
	expectCode(t, err, failure.Overloaded)
	_, err = dialAsOldestRelease(t, listener, "node")
	expectCode(t, err, 0)
	// The next connection is accepted only once the first has released both of its slots.
	expectCode(t, first.writer.conn.Close(), 0)
	_, err = dialAsOldestRelease(t, listener, "write")
	if expectCode(t, err, 0); server.CountRefusedClients() != 1 {
		t.Errorf("the server counts %d refusals, expected 1", server.CountRefusedClients())
	}
}
