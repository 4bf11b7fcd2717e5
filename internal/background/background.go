// Package background runs bulk work on threads of low scheduling priority, so that it uses idle cores and gives way
// to the application's requests, in this process and in the others on the machine. See journal/speed.md.
package background

import (
	"runtime"
	"sync"
	"time"
)

const (
	// slotTimeout is how long work waits for a slot. It then runs without one, since the holders may be blocked on a dead peer.
	slotTimeout = time.Second
	// idleTimeout is how long a thread waits for more work before it exits.
	idleTimeout = 10 * time.Second
)

var (
	slots = make(chan struct{}, runtime.GOMAXPROCS(0))
	// idleThreads is unbuffered, so a send succeeds only if a thread is waiting.
	idleThreads = make(chan func())
)

// Run calls work at low priority and returns its result. Goroutines that work starts have the normal priority.
// work should not hold for long a mutex that foreground goroutines need.
func Run(work func() error) (err error) {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-time.After(slotTimeout):
	}
	processors.add(1)
	defer processors.add(-1)
	var running sync.WaitGroup
	running.Add(1)
	job := func() {
		err = work()
		running.Done()
	}
	select {
	case idleThreads <- job:
	default:
		go runThread(job)
	}
	running.Wait()
	return err
}

// runThread never unlocks its thread, which therefore exits with it. Raising the priority again would need a privilege.
func runThread(job func()) {
	runtime.LockOSThread()
	lowerThreadPriority()
	for {
		job()
		select {
		case job = <-idleThreads:
		case <-time.After(idleTimeout):
			return
		}
	}
}
