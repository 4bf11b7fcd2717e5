package fence

import (
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// maxUnsampledCount is the number of shards that every poll inspects in full.
	maxUnsampledCount = 4
	maxInspectionAge  = time.Minute
)

// inspectionLog lets a poll of the status inspect one shard, rather than all. An inspection costs a shard's server about
// 50 ms, so a status page would otherwise keep several cores busy. A handoff and its dry run never rely on the log.
type inspectionLog struct {
	mutex sync.Mutex
	// digest is that of the total table's definition, with which the shards in passedAt were compared.
	digest   string
	passedAt map[change.LogID]time.Time
}

// selectDue returns the peers that have not passed lately, and at least the one that passed longest ago.
func (l *inspectionLog) selectDue(peers []*meta.Store, digest string) []*meta.Store {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if digest != l.digest {
		l.digest, l.passedAt = digest, map[change.LogID]time.Time{}
	}
	if len(peers) <= maxUnsampledCount {
		return peers
	}
	oldest := slices.MinFunc(peers, func(a, b *meta.Store) int {
		return l.passedAt[a.Options.Log].Compare(l.passedAt[b.Options.Log])
	})
	return slices.DeleteFunc(slices.Clone(peers), func(peer *meta.Store) bool {
		return peer != oldest && time.Since(l.passedAt[peer.Options.Log]) < maxInspectionAge
	})
}

func (l *inspectionLog) record(peer *meta.Store, digest string, hasPassed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.passedAt, peer.Options.Log)
	if l.passedAt == nil {
		l.passedAt = map[change.LogID]time.Time{}
	}
	if hasPassed && digest == l.digest {
		l.passedAt[peer.Options.Log] = time.Now()
	}
}
