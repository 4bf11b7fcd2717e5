package rowstore

import (
	"context"
	"sync"
)

// ingester combines the concurrent ingests of different groups, which then share a directory sync and a manifest sync.
type ingester struct {
	// runMutex is held during an ingest, and queueMutex guards next.
	runMutex, queueMutex sync.Mutex
	next                 *ingestion
}

type ingestion struct {
	paths []string
	done  chan struct{}
	err   error
}

// ingestChunk adds an sstable to the base layer, durably.
func (e *Engine) ingestChunk(path string) error {
	g := &e.ingester
	g.queueMutex.Lock()
	isFirst := g.next == nil
	if isFirst {
		g.next = &ingestion{done: make(chan struct{})}
	}
	shared := g.next
	shared.paths = append(shared.paths, path)
	g.queueMutex.Unlock()
	if isFirst {
		g.runMutex.Lock()
		g.queueMutex.Lock()
		g.next = nil
		g.queueMutex.Unlock()
		shared.err = e.base.Ingest(context.Background(), shared.paths)
		g.runMutex.Unlock()
		close(shared.done)
	}
	<-shared.done
	return shared.err
}
