package pgwire

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

// connectSockets returns both ends of a loopback connection.
func connectSockets(t *testing.T, hasTLS bool) (*Socket, net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = peer.Close(), accepted.Close() })
	if hasTLS {
		// This server only supplies a certificate, and a configuration that trusts it.
		issuer := httptest.NewTLSServer(nil)
		issuer.Close()
		trusting := issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		trusting.ServerName = "127.0.0.1"
		client, server := tls.Client(peer, trusting), tls.Server(accepted, issuer.TLS)
		handshakes := make(chan error, 1)
		go func() { handshakes <- client.Handshake() }()
		if err := errors.Join(server.Handshake(), <-handshakes); err != nil {
			t.Fatal(err)
		}
		peer, accepted = client, server
	}
	socket, err := NewSocket(accepted, 0)
	if err != nil {
		t.Fatal(err)
	}
	return socket, peer
}

func TestWakeRunsProcessAndKeepsReading(t *testing.T) {
	for _, hasTLS := range []bool{false, true} {
		socket, peer := connectSockets(t, hasTLS)
		reader, frameCounts := NewReader(ReaderOptions{BufferLength: 64}), make(chan int)
		go func() {
			defer close(frameCounts)
			_ = socket.ReadLoop(reader, func() (bool, error) {
				count := 0
				for _, isComplete, _ := reader.Next(); isComplete; _, isComplete, _ = reader.Next() {
					count++
				}
				frameCounts <- count
				return true, nil
			})
		}()
		for range 100 {
			socket.Wake()
			if count, isOpen := <-frameCounts; !isOpen || count != 0 {
				t.Fatalf("hasTLS %t: after Wake, isOpen is %t and process has %d frames, expected 0", hasTLS, isOpen, count)
			}
			if _, err := peer.Write(AppendHeader(nil, Sync, 0)); err != nil {
				t.Fatal(err)
			}
			if count := <-frameCounts; count != 1 {
				t.Fatalf("hasTLS %t: after a write, process has %d frames, expected 1", hasTLS, count)
			}
		}
		socket.StopReading()
		if _, isOpen := <-frameCounts; isOpen {
			t.Fatalf("hasTLS %t: ReadLoop called process after StopReading", hasTLS)
		}
	}
}

func TestWriteTimeoutOfProcessEndsReadLoop(t *testing.T) {
	socket, peer := connectSockets(t, false)
	expected := fmt.Errorf("write: %w", os.ErrDeadlineExceeded)
	if _, err := peer.Write(AppendHeader(nil, Sync, 0)); err != nil {
		t.Fatal(err)
	}
	callCount := 0
	err := socket.ReadLoop(NewReader(ReaderOptions{BufferLength: 64}), func() (bool, error) {
		if callCount++; callCount > 1 {
			return false, errors.New("process was called again")
		}
		socket.Wake()
		return false, expected
	})
	if !errors.Is(err, expected) {
		t.Fatalf("ReadLoop returned %v, expected %v", err, expected)
	}
}
