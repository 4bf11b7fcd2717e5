package proxy

import (
	"strings"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

const (
	// verifierMaxAge is how long a comparison also answers for the role's next logins.
	verifierMaxAge = 5 * time.Second
	// verifierTimeout is how long a login waits for the shards' servers.
	verifierTimeout = time.Second
)

// verifierComparison tells whether the keys of a SCRAM login also open the shards' servers. They do only where the role
// has the same salt, as after pg_dumpall. Otherwise the proxy needs the password itself.
type verifierComparison struct {
	mutex   sync.Mutex
	results map[string]*verifierResult
}

type verifierResult struct {
	// done is closed once isDifferent is final.
	done        chan struct{}
	isDifferent bool
	expiry      time.Time
}

// hasOtherVerifier is true if a shard's server has another verifier for user, or does not show it.
func (p *Proxy) hasOtherVerifier(user, verifier string) bool {
	if len(p.shardSides) == 0 || verifier == "" {
		return false
	}
	comparison := &p.verifiers
	comparison.mutex.Lock()
	result := comparison.results[verifier]
	if result == nil || time.Now().After(result.expiry) {
		if comparison.results == nil || len(comparison.results) >= maxLoginResultCount {
			comparison.results = map[string]*verifierResult{}
		}
		previous := result
		result = &verifierResult{done: make(chan struct{}), expiry: time.Now().Add(verifierMaxAge)}
		comparison.results[verifier] = result
		go p.compareVerifiers(strings.ToValidUTF8(user, "?"), verifier, previous, result)
	}
	comparison.mutex.Unlock()
	<-result.done
	return result.isDifferent
}

// compareVerifiers keeps the previous result if a server does not answer.
func (p *Proxy) compareVerifiers(user, verifier string, previous, result *verifierResult) {
	defer close(result.done)
	wasDifferent := false
	if previous != nil {
		<-previous.done
		wasDifferent = previous.isDifferent
	}
	servers := map[string]*source.ShardDatabase{}
	for _, shards := range p.databases[1:] {
		servers[shards.address] = shards.catalog
	}
	answers := make(chan bool, len(servers))
	for _, server := range servers {
		go func() {
			role, err := server.ReadRole(user)
			// A role that is still missing there may be created with another salt while the session lasts.
			answers <- err == nil && role.Verifier != verifier || err != nil && wasDifferent
		}()
	}
	timeout := time.After(verifierTimeout)
	for range servers {
		select {
		case result.isDifferent = <-answers:
		case <-timeout:
			result.isDifferent = wasDifferent
			return
		}
		if result.isDifferent {
			return
		}
	}
}
