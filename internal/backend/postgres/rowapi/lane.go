package rowapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// totalLaneCount lanes keep the commit lock busy. With more, each write waits for more fsyncs. See journal/review.md.
	totalLaneCount   = 3
	maxGroupRequests = 1024
	maxGroupBytes    = 4 << 20
	maxQueueLength   = 16384
	// groupInterval is the least time between a lane's transactions, whose fixed cost is that of about 20 rows.
	groupInterval = 10 * time.Millisecond
	GroupTimeout  = 30 * time.Second
	// conflictAttempts is how often a group is evaluated before its requests are tried apart.
	conflictAttempts = 3
)

type queuedRequest struct {
	request
	queuedAt time.Time
	done     func(*request)
}

// lane commits the concurrent writes to some shards in groups, one at a time.
//
// A group never waits for a row that plain SQL has locked. Such a request is held and submitted again. One of them at a
// time, the waiter, queues for its lock outside the lane, so that a row which is rarely free is written too.
type lane struct {
	store   *meta.Store
	service *RowService
	index   int

	mutex     sync.Mutex
	queue     []*queuedRequest
	isRunning bool
	hasWaiter atomic.Bool
}

func (l *lane) submit(queued *queuedRequest) {
	if queued.needsWaiter {
		l.startWaiter(queued)
	} else if !l.enqueue(queued) {
		queued.err = failure.New(failure.Overloaded, "%d writes are queued for %s", maxQueueLength, l.store.Name)
		queued.done(&queued.request)
	}
}

// enqueue reports whether there was room for queued.
func (l *lane) enqueue(queued *queuedRequest) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A request must not overtake those that the lane has yet to pass on.
	if l.service.hasUserCode.Load() && !l.isRunning {
		return l.service.isolated.add(l, queued)
	}
	if len(l.queue) >= maxQueueLength {
		return false
	}
	if l.queue = append(l.queue, queued); !l.isRunning {
		l.isRunning = true
		go l.run()
	}
	return true
}

// take returns the next group. A second request of a session waits, as it must see the receipt of the first.
// So does an update of a row whose defaults the server has yet to evaluate.
func (l *lane) take() (group []*queuedRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sessions, byteCount := make(map[meta.ReceiptKey]bool, len(l.queue)), 0
	awaitsDefaults, columnCount := map[string]bool{}, len(l.store.Options.Schema.GetLatest().Columns())
	l.queue = slices.DeleteFunc(l.queue, func(queued *queuedRequest) bool {
		session := meta.ReceiptKey{Shard: queued.shard, Session: queued.Request.Session}
		if len(group) == maxGroupRequests || byteCount > maxGroupBytes || sessions[session] && !queued.Request.IsZero() {
			return false
		}
		if queued.Operation == change.OperationUpdate && awaitsDefaults[string(queued.Key)] {
			return false
		}
		if len(change.ExpandOmittedColumns(queued.OmittedColumns, columnCount)) > 0 {
			awaitsDefaults[string(queued.Key)] = true
		}
		group, byteCount, sessions[session] = append(group, queued), byteCount+len(queued.Value), true
		return true
	})
	l.isRunning = len(group) > 0
	return group
}

func (l *lane) run() {
	for group := l.take(); len(group) > 0; group = l.take() {
		start := time.Now()
		requests := make([]*request, len(group))
		for i, queued := range group {
			requests[i] = &queued.request
		}
		l.commitRequests(requests, false, false)
		l.service.latencies.add(time.Since(group[0].queuedAt))
		for _, queued := range group {
			l.finishAttempt(queued)
		}
		if !l.service.hasUserCode.Load() {
			time.Sleep(groupInterval - time.Since(start))
		}
	}
}

// finishAttempt answers a request after commitRequests, or passes it on.
func (l *lane) finishAttempt(queued *queuedRequest) {
	switch {
	case errors.Is(queued.err, errRowLocked):
		l.startWaiter(queued)
	case !errors.Is(queued.err, errHasUserCode) || !l.service.isolated.add(l, queued):
		queued.done(&queued.request)
	}
}

// commitRequests takes one request if isIsolated is set.
func (l *lane) commitRequests(requests []*request, waitsForRows, isIsolated bool) {
	timeout := GroupTimeout
	if isIsolated {
		timeout = isolatedTimeout
	}
	ctx, cancel := context.WithTimeout(l.store.Lifetime, timeout)
	defer cancel()
	lockKey := int32(meta.FirstLaneLock + l.index)
	l.service.commitGroup(ctx,
		&writeGroup{store: l.store, requests: requests, lockKey: lockKey, waitsForRows: waitsForRows, isIsolated: isIsolated})
}

// startWaiter finishes a held request as the lane's waiter, or with its present error if there is one already.
func (l *lane) startWaiter(queued *queuedRequest) {
	if !l.hasWaiter.CompareAndSwap(false, true) {
		queued.done(&queued.request)
		return
	}
	go func() {
		l.commitRequests([]*request{&queued.request}, true, l.service.hasUserCode.Load())
		l.hasWaiter.Store(false)
		if errors.Is(queued.err, errHasUserCode) {
			l.finishAttempt(queued)
		} else {
			queued.done(&queued.request)
		}
	}()
}

// mayPassOnRetry reports whether err can come from a concurrent transaction that has ended.
func mayPassOnRetry(err error) bool {
	return conn.IsUniqueViolation(err) || conn.IsDefinitionChange(err) && !failure.Is(err, failure.Invalid) || conn.HasSQLState(err, conn.RolledBackClass)
}

// attemptCommit calls commit, and keeps hasUserCode current. It returns errHasUserCode only for a lane's group.
func (r *RowService) attemptCommit(ctx context.Context, group *writeGroup) error {
	group.expectsUserCode = group.isIsolated || group.isBatch && r.hasUserCode.Load()
	if r.hasUserCode.Load() && !group.expectsUserCode && !group.isBatch {
		return errHasUserCode
	}
	err := group.commit(ctx)
	if errors.Is(err, errHasUserCode) && group.isBatch {
		group.expectsUserCode = true
		err = group.commit(ctx)
	}
	if err == nil || errors.Is(err, errHasUserCode) {
		r.hasUserCode.Store(group.triggers.hasUserCode)
	}
	return err
}

// commitGroup sets each request's result or error. A row that the table rejects, or that meets a lock, fails only its own request.
func (r *RowService) commitGroup(ctx context.Context, group *writeGroup) {
	var err error
	group.latencies = &r.latencies
	for attempt := range conflictAttempts {
		group.isRepeated = attempt > 0
		if err = r.attemptCommit(ctx, group); !mayPassOnRetry(err) {
			break
		}
	}
	if ticket, found := fence.FindCatchUpTicket(err); found && group.isIndivisible() {
		group.requests[0].catchUpTicket, err = ticket, errRowLocked
	} else if group.isIndivisible() && conn.IsUniqueViolation(err) && group.hasLostInsertRace(ctx, err) {
		err = errRowLocked
	} else if conn.IsRejectedRow(err) && !failure.Is(err, failure.Invalid) {
		err = newRejection(err)
	} else if group.awaitsApplication && isRetryRequest(err) {
		err = failure.NewRowUnavailable("%s", conn.DescribeCause(err))
	}
	isLocked, partSize := errors.Is(err, errRowLocked), (len(group.requests)+1)/2
	if errors.Is(err, errInterference) {
		partSize = 1
	}
	if (failure.Is(err, failure.Invalid) || failure.IsRowUnavailable(err)) && !group.isIndivisible() {
		for requests := range slices.Chunk(group.requests, partSize) {
			r.commitGroup(ctx, &writeGroup{store: r.Store, requests: requests, lockKey: group.lockKey})
		}
		return
	}
	if err == nil {
		if slices.ContainsFunc(*group.owners, func(owner meta.OwnerRow) bool { return owner.IsExpired }) {
			_ = r.fence.AbortExpiredFences(ctx) // The held requests come back and try again.
		}
		return
	}
	if !failure.Is(err, failure.Invalid) && !failure.IsTransient(err) {
		err = failure.New(failure.Unavailable, "%v", err)
	}
	for _, request := range group.requests {
		request.err, request.hasMetLock = err, request.hasMetLock || isLocked
		request.needsWaiter = request.needsWaiter || isLocked && !group.waitsForRows && !group.isIsolated
	}
}
