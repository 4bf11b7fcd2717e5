// Package traffic records the shapes of a proxy's statements and transactions, with the route that each has after a
// cutover. It keeps no value of a statement.
package traffic

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// maxListBytes limits the statements and the transactions, and within each the refused and the other shapes. So
// unbounded variety in routable traffic cannot hide a refusal.
const maxListBytes = 2 << 20

// Options configures a Recorder.
type Options struct {
	ShardCount int
	// FindKeys returns the canonical shard keys of the committed rows that match lookup, or of some of them.
	FindKeys func(lookup route.RowLookup) ([]string, error)
}

// Recorder is safe for concurrent use.
type Recorder struct {
	options                  Options
	statements, transactions shapeList
	sampler                  sampler
}

// NewRecorder returns an empty Recorder.
func NewRecorder(options Options) *Recorder {
	return &Recorder{options: options, sampler: sampler{maxDelay: maxSampleDelay}}
}

// BuildReport returns what has been recorded.
func (r *Recorder) BuildReport(request admin.QueriesRequest) (report admin.QueryReport) {
	onlyRefused := request.MaxRefusedCount > 0
	report.Statements.Add(r.statements.export(onlyRefused), request.MaxRefusedCount)
	report.Transactions.Add(r.transactions.export(onlyRefused), request.MaxRefusedCount)
	return report
}

// Clear removes the shapes that have not been seen for idleTime.
func (r *Recorder) Clear(idleTime time.Duration) {
	limit := time.Now().Add(-idleTime).UnixNano()
	r.statements.clear(limit)
	r.transactions.clear(limit)
}

// verdict is the route of a statement or transaction. refusal is the zero value unless it is refused.
type verdict struct {
	route   string
	refusal route.Refusal
}

func newRefusedVerdict(refusal *route.Refusal) verdict {
	return verdict{route.Refused.String(), *refusal}
}

func (v verdict) isRefused() bool { return v.refusal.Reason != "" }

type shapeKey struct {
	fingerprint   uint64
	route, reason string
}

type shape struct {
	verdict
	statements []string
	// lastSeen is in Unix nanoseconds.
	count, lastSeen atomic.Int64
}

func (s *shape) getSize() int {
	size := 512
	for _, statement := range s.statements {
		size += len(statement) + 16
	}
	return size
}

type shapeList struct {
	mutex  sync.RWMutex
	shapes map[shapeKey]*shape
	// byteCounts has the size of the shapes by isRefused.
	byteCounts    map[bool]int
	unlistedCount atomic.Int64
}

// record counts one execution of the shape that consists of plans.
func (l *shapeList) record(fingerprint uint64, result verdict, plans []*route.Plan, now int64) {
	key := shapeKey{fingerprint, result.route, result.refusal.Reason}
	l.mutex.RLock()
	found := l.shapes[key]
	isFull := found == nil && l.isFull(result)
	l.mutex.RUnlock()
	if found == nil && !isFull {
		found = l.add(key, result, plans)
	}
	if found == nil {
		l.unlistedCount.Add(1)
		return
	}
	found.count.Add(1)
	found.lastSeen.Store(now)
}

func (l *shapeList) isFull(result verdict) bool {
	return l.byteCounts[result.isRefused()] >= maxListBytes
}

// add returns nil if the list is full.
func (l *shapeList) add(key shapeKey, result verdict, plans []*route.Plan) *shape {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found := l.shapes[key]; found != nil || l.isFull(result) {
		return found
	}
	if l.shapes == nil {
		l.shapes, l.byteCounts = map[shapeKey]*shape{}, map[bool]int{}
	}
	added := &shape{verdict: result}
	for _, plan := range plans {
		added.statements = append(added.statements, plan.Shape)
	}
	l.shapes[key] = added
	l.byteCounts[result.isRefused()] += added.getSize()
	return added
}

func (l *shapeList) export(onlyRefused bool) admin.QueryList {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	list := admin.QueryList{Count: l.unlistedCount.Load()}
	for key, current := range l.shapes {
		count := current.count.Load()
		if list.Count += count; count == 0 || onlyRefused && !current.isRefused() {
			continue
		}
		list.Shapes = append(list.Shapes, admin.QueryShape{
			ID: fmt.Sprintf("%016x", key.fingerprint), Statements: current.statements, Route: current.route,
			Count: count, LastSeen: time.Unix(0, current.lastSeen.Load()).UTC(), IsRefused: current.isRefused(),
			Reason: current.refusal.Reason, Fix: current.refusal.Fix,
		})
	}
	return list
}

func (l *shapeList) clear(lastSeenLimit int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unlistedCount.Store(0)
	for key, current := range l.shapes {
		if current.lastSeen.Load() <= lastSeenLimit {
			delete(l.shapes, key)
			l.byteCounts[current.isRefused()] -= current.getSize()
		}
	}
}
