package transfer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/harness/bubble"
)

// slowSink applies batches in order, at 5,000 rows/s.
type slowSink struct {
	mutex                 sync.Mutex
	saveTimes, applyTimes []time.Time
	highestLag            time.Duration
}

func (s *slowSink) enqueue(rows []client.EncodedRow) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lag := time.Duration(len(rows)) * time.Second / 5000
	if count := len(s.applyTimes); count > 0 {
		lag += max(0, time.Until(s.applyTimes[count-1]))
	}
	s.saveTimes, s.applyTimes = append(s.saveTimes, time.Now()), append(s.applyTimes, time.Now().Add(lag))
	s.highestLag = max(s.highestLag, lag)
	return nil
}

func (s *slowSink) getLag(context.Context) (time.Duration, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, applyTime := range s.applyTimes {
		if applyTime.After(time.Now()) {
			return time.Since(s.saveTimes[index]), nil
		}
	}
	return 0, nil
}

func TestImportRunsAtTheRateOfASlowSink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sink, start := &slowSink{}, time.Now()
		_, err := Import(t.Context(), hookedTable{newOrders(t), sink.enqueue}, generateNames(300_000), ImportOptions{GetLag: sink.getLag})
		if elapsed := time.Since(start); err != nil || sink.highestLag > 5*time.Second || elapsed > 75*time.Second {
			t.Fatalf("the import took %v with a lag of up to %v and error %v, expected about 60s and at most 5s", elapsed, sink.highestLag, err)
		}
	})
}

func TestImportContinuesWithoutTheLag(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		getLag, start := func(context.Context) (time.Duration, error) { return 0, errors.New("injected") }, time.Now()
		_, err := Import(t.Context(), newOrders(t), generateNames(20_000), ImportOptions{GetLag: getLag})
		if elapsed := time.Since(start); err != nil || elapsed > time.Second {
			t.Fatalf("the import took %v with error %v, expected no wait", elapsed, err)
		}
	})
}
