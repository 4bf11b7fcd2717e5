package client

import (
	"crypto/rand"
	"math/bits"
	"sync"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// sessionPool issues request ids. A session has one write in flight at a time.
//
// A store keeps one receipt per session and shard, the earliest of them in memory and the rest on disk.
// So each shard has a pool of its own, which uses its oldest idle session: those that a stall added then fall out of use.
type sessionPool struct {
	mutex    sync.Mutex
	sessions []change.RequestID
	// idle has a bit for each session.
	idle []uint64
}

// acquire returns the next request id of an idle or new session, and that session's index.
func (p *sessionPool) acquire() (request change.RequestID, index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index = len(p.sessions)
	for i, word := range p.idle {
		if word != 0 {
			index, p.idle[i] = 64*i+bits.TrailingZeros64(word), word&(word-1)
			break
		}
	}
	if index == len(p.sessions) {
		_, _ = rand.Read(request.Session[:]) // never fails
		if p.sessions = append(p.sessions, request); index%64 == 0 {
			p.idle = append(p.idle, 0)
		}
	}
	p.sessions[index].Sequence++
	return p.sessions[index], index
}

// release returns a session once its request has ended. If the outcome is unknown,
// a store still refuses the request after the session's next one to the same shard.
func (p *sessionPool) release(index int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle[index/64] |= 1 << (index % 64)
}
