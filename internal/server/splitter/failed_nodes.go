package splitter

import (
	"context"
	"sync"
	"time"
)

// probeInterval is how long a splitter whose task failed gets no other, and the time between two probes of it.
const probeInterval = 3 * time.Second

// failedNodes is the splitters that get no task while another can. One stays in the set until it answers a probe.
// A dead splitter remains in the routes and runs the fewest tasks, so after a fixed penalty it would get every new
// one, and each failure holds up the verification: see journal/full-size.md.
type failedNodes struct {
	// probe returns nil if the node answers, or no longer needs to.
	probe func(ctx context.Context, name string) error
	// stopped ends the probes when it is closed.
	stopped <-chan struct{}
	names   sync.Map
}

func (f *failedNodes) contains(name string) bool {
	_, isFound := f.names.Load(name)
	return isFound
}

func (f *failedNodes) add(name string) {
	if _, isProbed := f.names.LoadOrStore(name, struct{}{}); !isProbed {
		go f.removeAfterProbe(name)
	}
}

func (f *failedNodes) removeAfterProbe(name string) {
	defer f.names.Delete(name)
	for {
		select {
		case <-time.After(probeInterval):
		case <-f.stopped:
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), probeInterval)
		err := f.probe(ctx, name)
		if cancel(); err == nil {
			return
		}
	}
}
