package source

// SharedWait runs a wait that callers need to have begun after their own call. Concurrent callers share one run.
type SharedWait[T any] struct{ runs batcher[T] }

// NewSharedWait returns a SharedWait that calls wait from one goroutine at a time.
func NewSharedWait[T any](wait func() (T, error)) *SharedWait[T] {
	return &SharedWait[T]{runs: batcher[T]{read: wait}}
}

// Start requests a run, and does not wait for it.
func (w *SharedWait[T]) Start() { w.runs.requestRead() }

// Await returns the result of a run that began after the call. isDone is false if interrupts has received first.
func (w *SharedWait[T]) Await(interrupts <-chan struct{}) (result T, isDone bool, err error) {
	requested := w.runs.requestRead()
	select {
	case <-requested.done:
		return requested.result, true, requested.err
	case <-interrupts:
		return result, false, nil
	}
}
