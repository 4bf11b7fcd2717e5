package client

import (
	"crypto/rand"
	"sync"

	"github.com/tablesplit/tablesplit/internal/change"
)

// sessionPool issues request ids. A session has one write in flight at a time.
// A store keeps one receipt per session and shard, so each shard has a pool of its own, which reuses the most
// recently released session and never discards one. With one pool, every stall would leave receipts in all shards.
type sessionPool struct {
	mutex sync.Mutex
	idle  []change.RequestID
}

// acquire returns the next request id of an idle or new session.
func (p *sessionPool) acquire() (request change.RequestID) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		request, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if request.IsZero() {
		_, _ = rand.Read(request.Session[:]) // never fails
	}
	request.Sequence++
	return request
}

// release returns a session once request has ended. If its outcome is unknown,
// a store still refuses it after the session's next request to the same shard.
func (p *sessionPool) release(request change.RequestID) {
	p.mutex.Lock()
	p.idle = append(p.idle, request)
	p.mutex.Unlock()
}
