package proxy

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	mathrand "math/rand/v2"
	"net"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

// A session's process ID has a tag of its proxy's name above sessionBitCount random bits. So a proxy can forward a
// cancel request that a load balancer has sent to it. No tag is 0, so no ID equals that of a process on Linux.
const (
	sessionBitCount = 22
	tagCount        = 1<<(31-sessionBitCount) - 1
)

var errCanceled = pgwire.NewError(pgwire.QueryCanceled, "canceling statement due to user request")

func computeTag(name string) uint32 { return crc32.ChecksumIEEE([]byte(name))%tagCount + 1 }

// addSession gives a session its cancel key.
func (p *Proxy) addSession(added *session, minorVersion uint32) *pgproto3.BackendKeyData {
	added.cancelSecret = make([]byte, 4)
	if minorVersion >= 2 {
		added.cancelSecret = make([]byte, 32)
	}
	_, _ = rand.Read(added.cancelSecret) // It never fails.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for added.processID == 0 || p.sessions[added.processID] != nil {
		added.processID = computeTag(p.options.Name)<<sessionBitCount | mathrand.Uint32N(1<<sessionBitCount)
	}
	p.sessions[added.processID] = added
	return &pgproto3.BackendKeyData{ProcessID: added.processID, SecretKey: added.cancelSecret}
}

func (p *Proxy) removeSession(removed *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.sessions, removed.processID)
}

// handleCancel takes the body of a CancelRequest, and returns once the request has had its effect.
func (p *Proxy) handleCancel(key []byte) {
	if len(key) < 4 {
		return
	}
	processID := binary.BigEndian.Uint32(key)
	p.mutex.Lock()
	target := p.sessions[processID]
	p.mutex.Unlock()
	if target != nil && subtle.ConstantTimeCompare(target.cancelSecret, key[4:]) == 1 {
		target.cancelStatement()
		return
	}
	// Two names can have one tag. A request then goes only to the greater one, so that it cannot circulate.
	tag := processID >> sessionBitCount
	for _, peer := range p.options.ListPeers() {
		if computeTag(peer.Name) == tag && (tag != computeTag(p.options.Name) || peer.Name > p.options.Name) {
			p.forwardCancel(peer, key)
		}
	}
}

func (p *Proxy) forwardCancel(peer Peer, key []byte) {
	host := upstream.Host{Network: "tcp", Address: peer.Address, TLS: p.options.TLS.Clone()}
	if host.TLS != nil {
		host.TLS.ServerName, _, _ = net.SplitHostPort(peer.Address) // The configuration has validated it.
	}
	if err := host.SendCancel(context.Background(), key); err != nil {
		p.options.Logger.Warn("a cancel request did not reach its proxy", "proxy", peer.Name, "error", err)
	}
}

// cancelStatement cancels what the session runs or waits for. The session keeps its server connection until the
// server has acted on the request, which therefore cannot hit another session's statement.
func (s *session) cancelStatement() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitReset()
	server := s.server
	switch {
	case server != nil && server.requests.hasClientRequest(),
		s.routing.isAwaitingLock && s.routing.attempt.state == attemptOpen:
		s.sendCancel()
	case s.isProcessing || s.isSuspended():
		s.isCancelPending = true
		s.interruptWait()
	}
}

// sendCancel releases the mutex while the request is under way.
func (s *session) sendCancel() {
	server := s.server
	s.cancelCount++
	s.mutex.Unlock()
	err := server.upstream.Host.SendCancel(context.Background(), server.upstream.CancelKey)
	s.mutex.Lock()
	s.cancelCount--
	if err != nil && server.owner.Load() == s {
		server.mayGetCancel = true
	}
	s.changed.Broadcast()
	s.releaseIfIdle()
}
