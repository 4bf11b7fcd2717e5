package source

import "sync"

// batcher gives each caller the result of a read that began after its call. Concurrent callers share one read.
type batcher[T any] struct {
	read func() (T, error)

	mutex sync.Mutex
	// next is the read that callers can still join.
	next      *batch[T]
	isRunning bool
}

type batch[T any] struct {
	// done is closed once result and err are set.
	done   chan struct{}
	result T
	err    error
}

// requestRead does not wait.
func (b *batcher[T]) requestRead() *batch[T] {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		b.next = &batch[T]{done: make(chan struct{})}
	}
	if !b.isRunning {
		b.isRunning = true
		go b.runReads()
	}
	return b.next
}

func (b *batcher[T]) awaitRead() (T, error) {
	requested := b.requestRead()
	<-requested.done
	return requested.result, requested.err
}

func (b *batcher[T]) runReads() {
	for {
		b.mutex.Lock()
		current := b.next
		b.next, b.isRunning = nil, current != nil
		b.mutex.Unlock()
		if current == nil {
			return
		}
		current.result, current.err = b.read()
		close(current.done)
	}
}
