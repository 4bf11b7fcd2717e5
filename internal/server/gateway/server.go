package gateway

import (
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// The limits of a connection. With smallBodyBytes, they bound the memory outside the body budget.
const (
	maxConnectionCount = 8192
	maxHeaderBytes     = 16 << 10
	// headerSlackBytes is what net/http allows beyond Server.MaxHeaderBytes.
	headerSlackBytes = 4096
	headerTimeout    = 5 * time.Second
	requestTimeout   = 10 * time.Second
	responseTimeout  = 45 * time.Second
	idleTimeout      = 2 * time.Minute
)

// NewServer returns a server for handler that refuses slow requests, large headers and excess connections.
// Its connections hold at most descriptorCount file descriptors. It forwards nothing for a client that has left.
func NewServer(handler http.Handler, descriptorCount int) *http.Server {
	var connectionCount atomic.Int64
	// One request at a time per connection keeps maxConnectionCount a bound on memory.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: handler, Protocols: &protocols, MaxHeaderBytes: maxHeaderBytes - headerSlackBytes,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, WriteTimeout: responseTimeout, IdleTimeout: idleTimeout,
		ConnContext: rpc.WithCaller,
		ConnState: func(connection net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				if connectionCount.Add(1) > int64(min(descriptorCount, maxConnectionCount)) {
					_ = connection.Close()
				}
			case http.StateClosed, http.StateHijacked:
				connectionCount.Add(-1)
			}
		},
	}
}
