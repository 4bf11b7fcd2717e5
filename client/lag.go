package client

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

const (
	lagRefreshInterval = time.Second
	lagRequestTimeout  = 250 * time.Millisecond
)

// lagCache keeps the sinks' lags, so that at most one search or export per lagRefreshInterval asks for them.
type lagCache struct {
	mutex       sync.Mutex
	lags        routing.Lags
	requestedAt time.Time
}

// getLag returns the lag of a copy. It asks the node that has just answered for group, and otherwise uses the last answer.
func (l *lagCache) getLag(ctx context.Context, router *routing.Router, group uint32, sinkName string) time.Duration {
	l.mutex.Lock()
	lags, isDue := l.lags, time.Since(l.requestedAt) >= lagRefreshInterval
	if isDue {
		l.requestedAt = time.Now()
	}
	l.mutex.Unlock()
	if !isDue {
		return lags.FindMax(sinkName)
	}
	ctx, cancel := context.WithTimeout(ctx, lagRequestTimeout)
	defer cancel()
	var current routing.Lags
	body, err := router.Pool().Call(ctx, router.GetLeader(group), 0, routing.MethodLags, nil)
	if err != nil || json.Unmarshal(body, &current) != nil {
		return lags.FindMax(sinkName)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lags = current
	return current.FindMax(sinkName)
}
