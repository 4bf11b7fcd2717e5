package rowstore

import (
	"context"
	"sync"
	"time"
)

// A copy is running from minCopyChunkCount chunks on, until none has arrived for copyIdleTimeout.
const (
	minCopyChunkCount = 64
	copyIdleTimeout   = 30 * time.Second
)

// ingester combines the concurrent ingests of different groups, which then share a directory sync and a manifest sync.
type ingester struct {
	// runMutex is held during an ingest, and queueMutex guards the rest.
	runMutex, queueMutex sync.Mutex
	next                 *ingestion
	// chunkCount is the chunks since the last idle period.
	chunkCount  int
	lastChunkAt time.Time
}

func (g *ingester) isCopyRunning() bool {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	return g.chunkCount >= minCopyChunkCount && time.Since(g.lastChunkAt) < copyIdleTimeout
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
	if time.Since(g.lastChunkAt) >= copyIdleTimeout {
		g.chunkCount = 0
	}
	g.chunkCount, g.lastChunkAt = g.chunkCount+1, time.Now()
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
