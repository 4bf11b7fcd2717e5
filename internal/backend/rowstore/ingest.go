package rowstore

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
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

// isChunkIngested reports whether the base layer has exactly the rows of the sstable at path within bounds.
// An ingest is durable long before the applied index is, so a restart replays every chunk since the last flush of the
// live layer. Each would otherwise add a file above its own copy, and Pebble would rewrite them all.
func (e *Engine) isChunkIngested(path string, bounds *pebble.IterOptions) (bool, error) {
	stored, err := e.base.NewIter(bounds)
	if err != nil {
		return false, err
	}
	defer closeQuietly(stored)
	if !stored.First() {
		return false, stored.Error()
	}
	file, err := e.options.FS.Open(path)
	if err != nil {
		return false, err
	}
	options := &pebble.Options{Logger: pebbleLogger{e}}
	options.EnsureDefaults()
	chunk, err := pebble.NewExternalIter(options, &pebble.IterOptions{}, [][]sstable.ReadableFile{{file}})
	if err != nil {
		return false, err
	}
	defer closeQuietly(chunk)
	for chunk.First(); chunk.Valid() && stored.Valid(); chunk.Next() {
		if !bytes.Equal(chunk.Key(), stored.Key()) || !bytes.Equal(chunk.Value(), stored.Value()) {
			break
		}
		stored.Next()
	}
	err = errors.Join(chunk.Error(), stored.Error())
	return err == nil && !chunk.Valid() && !stored.Valid(), err
}
