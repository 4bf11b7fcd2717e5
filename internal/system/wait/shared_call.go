package wait

import (
	"context"
	"sync"
	"time"
)

// SharedCall runs one call at a time, whose result serves every caller for which it started late enough.
// singleflight would also give a caller the result of a call from before its request. The zero value is ready for use.
type SharedCall[Result any] struct {
	mutex sync.Mutex
	last  *startedCall[Result]
}

type startedCall[Result any] struct {
	startTime time.Time
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// GetResult returns the result of a call of run that did not start before notBefore, which must not be in the future.
// run has a goroutine of its own, and continues if ctx ends.
func (s *SharedCall[Result]) GetResult(
	ctx context.Context, notBefore time.Time, run func() (Result, error),
) (result Result, err error) {
	for {
		call := s.findCall(notBefore, run)
		select {
		case <-call.done:
		case <-ctx.Done():
			return result, ctx.Err()
		}
		if !call.startTime.Before(notBefore) {
			return call.result, call.err
		}
	}
}

// findCall returns the last call, or a new one if that has ended and started before notBefore.
func (s *SharedCall[Result]) findCall(notBefore time.Time, run func() (Result, error)) *startedCall[Result] {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := s.last; last != nil {
		select {
		case <-last.done:
			if !last.startTime.Before(notBefore) {
				return last
			}
		default:
			return last
		}
	}
	call := &startedCall[Result]{startTime: time.Now(), done: make(chan struct{})}
	s.last = call
	go func() {
		defer close(call.done)
		call.result, call.err = run()
	}()
	return call
}
