package traffic

import (
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

const (
	// Each shape has a burst of lookups and then one per interval, and so have all shapes together.
	shapeInterval, shapeBurst = 200 * time.Millisecond, 20
	totalInterval, totalBurst = 10 * time.Millisecond, 200
	// maxSampleDelay is the longest that a client's statement waits for a sample.
	maxSampleDelay = 50 * time.Millisecond
	// maxSampledLookupCount limits the queries of one sample.
	maxSampledLookupCount = 8
)

// sampler chooses the statements for which the source is asked where their rows are. Whether two ids are in one shard,
// or whether an update changes a shard key, does not follow from the text.
type sampler struct {
	maxDelay time.Duration
	// mutex is held until a sample's queries end, so they take at most one connection.
	mutex sync.Mutex
	// A time in Unix nanoseconds is when that bucket of tokens is full again. Shapes share buckets by their hash.
	totalFullTime  int64
	shapeFullTimes [1024]int64
}

// takeToken requires the mutex.
func (s *sampler) takeToken(shapeHash uint64, now int64) bool {
	shapeFullTime := &s.shapeFullTimes[shapeHash%uint64(len(s.shapeFullTimes))]
	if *shapeFullTime-now >= int64(shapeBurst*shapeInterval) || s.totalFullTime-now >= int64(totalBurst*totalInterval) {
		return false
	}
	*shapeFullTime = max(*shapeFullTime, now) + int64(shapeInterval)
	s.totalFullTime = max(s.totalFullTime, now) + int64(totalInterval)
	return true
}

// sampleKeys returns the keys of each group of lookups, or nil if the statement is not sampled. It waits for them,
// because the statement may delete the rows or change their keys.
func (r *Recorder) sampleKeys(shapeHash uint64, now int64, first, second []route.RowLookup) *[2][]string {
	if !r.sampler.mutex.TryLock() {
		return nil
	}
	if !r.sampler.takeToken(shapeHash, now) {
		r.sampler.mutex.Unlock()
		return nil
	}
	groups := [2][]route.RowLookup{copyLookups(first), copyLookups(second)}
	results := make(chan *[2][]string, 1)
	go func() {
		var keys [2][]string
		for i, lookups := range groups {
			for _, lookup := range lookups {
				// After an error the rows count as not found, which refuses nothing.
				found, _ := r.options.FindKeys(lookup)
				keys[i] = append(keys[i], found...)
			}
		}
		r.sampler.mutex.Unlock()
		results <- &keys
	}()
	select {
	case keys := <-results:
		return keys
	case <-time.After(r.sampler.maxDelay):
		return nil
	}
}

func copyLookups(lookups []route.RowLookup) []route.RowLookup {
	return append([]route.RowLookup(nil), lookups[:min(len(lookups), maxSampledLookupCount)]...)
}
