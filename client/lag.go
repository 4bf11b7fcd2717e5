package client

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

const (
	lagRefreshInterval = time.Second
	lagRequestTimeout  = 250 * time.Millisecond
)

// lagCache keeps the sinks' lags, so that about one request per lagRefreshInterval asks for them.
type lagCache struct {
	requests singleflight.Group

	mutex sync.Mutex
	lags  routing.Lags
	// requestedAt is when the request that returned lags was sent, or the client's creation while lags is nil.
	requestedAt time.Time
	// group is the one whose leader returned lags.
	group uint32
}

// getLag returns the lag of a copy. If the last answer is outdated, it asks the leader of group. If that fails, the
// result is not isMeasured, and includes the age of the last answer, in which the copy's stream may have stopped.
func (l *lagCache) getLag(ctx context.Context, router *routing.Router, group uint32, sinkName string) (lag time.Duration, isMeasured bool) {
	if lag, isMeasured = l.getCachedLag(sinkName); isMeasured {
		return lag, true
	}
	address := router.GetLeader(group)
	select {
	case <-ctx.Done():
	case <-l.requests.DoChan(address, func() (any, error) { return nil, l.refreshLags(context.WithoutCancel(ctx), router, address, group) }):
	}
	return l.getCachedLag(sinkName)
}

func (l *lagCache) getCachedLag(sinkName string) (lag time.Duration, isMeasured bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if age := time.Since(l.requestedAt); l.lags == nil || age >= lagRefreshInterval {
		return l.lags.FindMax(sinkName) + age, false
	}
	return l.lags.FindMax(sinkName), true
}

// getSearchGroup returns the partition whose leader is likeliest to answer.
func (l *lagCache) getSearchGroup() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if routing.IsSearchGroup(l.group) {
		return l.group
	}
	return routing.SearchGroup(0)
}

func (l *lagCache) refreshLags(ctx context.Context, router *routing.Router, address string, group uint32) error {
	ctx, cancel := context.WithTimeout(ctx, lagRequestTimeout)
	defer cancel()
	current, requestedAt := routing.Lags{}, time.Now()
	body, err := router.Pool().Call(ctx, address, 0, routing.MethodLags, nil)
	if err == nil {
		err = json.Unmarshal(body, &current)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && !requestedAt.Before(l.requestedAt) {
		l.lags, l.requestedAt, l.group = current, requestedAt, group
	}
	return err
}
