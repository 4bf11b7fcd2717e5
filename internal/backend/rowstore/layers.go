package rowstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/integrity"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/process/descriptors"
)

// The shares of Options.MemoryBytes. Up to memtableCount memtables of the live layer exist at once, usually two, and the
// block cache uses what they leave. The rest is for recent log records, receipts and the C allocator's fragmentation.
const (
	rowCachePercent   = 56
	blockCachePercent = 5
	memtablePercent   = 5
	memtableCount     = 4
)

const (
	// Chunks are mostly scanned, and the live layer is mostly read by key.
	liveBlockBytes  = 8 << 10
	chunkBlockBytes = 16 << 10
	// maxBlobReferenceDepth is the number of blob files in one key range from which a compaction rewrites their values.
	maxBlobReferenceDepth = 300
	tableFormat           = sstable.TableFormatPebblev7
	filterPolicy          = bloom.FilterPolicy(10)
)

// newTableWriterOptions returns the format of the sstables that are built for ingestion.
func newTableWriterOptions() sstable.WriterOptions {
	return sstable.WriterOptions{
		TableFormat: tableFormat, BlockSize: chunkBlockBytes, IndexBlockSize: 64 << 10,
		Compression: sstable.MinLZCompression, FilterPolicy: filterPolicy, DisableValueBlocks: true,
	}
}

func (e *Engine) openLayers() (err error) {
	if e.record, err = integrity.OpenRecord(e.options.FS, e.options.Directory); err != nil {
		return err
	}
	if err := e.markUnrecordedStorage(); err != nil {
		return err
	}
	memtableBytes := min(max(e.options.MemoryBytes*memtablePercent/100, 1<<20), 1<<30)
	// Pebble charges memtables to the block cache.
	cacheBytes := e.options.MemoryBytes*blockCachePercent/100 + memtableCount*memtableBytes
	cache := newBlockCache(cacheBytes, runtime.GOMAXPROCS(0))
	defer cache.Unref()

	live := e.newLayerOptions("live", cache, e.syncLogsBeforeFlush)
	live.MemTableSize, live.MemTableStopWritesThreshold = uint64(memtableBytes), memtableCount-1
	live.LBaseMaxBytes = 4 * memtableBytes
	live.EventListener.FlushBegin = func(pebble.FlushInfo) { e.hasUnsyncedLogs.Store(true) }
	live.EventListener.FlushEnd = func(pebble.FlushInfo) { e.flushFinished.Notify() }
	live.Experimental.SpanPolicyFunc = splitAtRowSpace
	live.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: maxBlobReferenceDepth,
			RewriteMinimumAge: e.options.blobRewriteAge, TargetGarbageRatio: 0.4,
		}
	}
	if e.live, err = e.record.OpenDatabase("live", live, integrity.SaveAtEachSync); err != nil {
		return err
	}
	base := e.newLayerOptions("base", cache, func() error { return nil })
	base.MemTableSize = uint64(min(memtableBytes, 4<<20))
	base.Experimental.SpanPolicyFunc = splitAtGroup
	e.base, err = e.record.OpenDatabase("base", base, integrity.SaveLazily)
	return err
}

func (e *Engine) getPath(elements ...string) string {
	return e.options.FS.PathJoin(append([]string{e.options.Directory}, elements...)...)
}

func (e *Engine) newLayerOptions(name string, cache *pebble.Cache, beforeFlush func() error) *pebble.Options {
	options := &pebble.Options{
		FS:                 &layerFS{FS: e.options.FS, directory: e.getPath(name), beforeFlush: beforeFlush, engine: e},
		Cache:              cache,
		Merger:             deltaMerger,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatValueSeparation,
		Logger:             pebbleLogger{e},
		MaxOpenFiles:       min(16<<10, descriptors.GetCachedFileCount()),
		BytesPerSync:       1 << 20,

		L0CompactionThreshold:      16,
		L0StopWritesThreshold:      64,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/4, 1), 4) },
		EventListener: &pebble.EventListener{
			BackgroundError: e.reportBackgroundError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = e.fail(failure.New(failure.Corrupt, "%s is corrupt: %v", info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = 16 << 20
	// Pebble's own readahead stops at 256 KiB. Its default then switches to the kernel's, which is twice the device's
	// read_ahead_kb per iterator: a verify has hundreds of iterators, and they would evict each other's unread pages.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	format := newTableWriterOptions()
	options.Levels[0] = pebble.LevelOptions{
		BlockSize: liveBlockBytes, IndexBlockSize: format.IndexBlockSize, FilterPolicy: format.FilterPolicy,
		Compression: func() *sstable.CompressionProfile { return format.Compression },
	}
	// Without a write-ahead log, an ingest that Pebble queues behind a memtable is not durable when it returns.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.EnableValueBlocks = func() bool { return false }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	return options
}

func (e *Engine) reportBackgroundError(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, pebble.ErrClosed) && !errors.Is(err, context.Canceled) {
		_ = e.fail(err)
	}
}

// splitAtRowSpace keeps rows and other keys in separate sstables. Otherwise the progress keys,
// which are in every flush, would make a flush of new rows overlap all the old ones.
func splitAtRowSpace(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	if boundary := []byte{byte(rowSpace)}; bytes.Compare(startKey, boundary) < 0 {
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, boundary, nil
	}
	if boundary := []byte{byte(deltaSpace)}; bytes.Compare(startKey, boundary) < 0 {
		return pebble.SpanPolicy{}, boundary, nil
	}
	return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, nil, nil
}

// splitAtGroup keeps each sstable of the base layer within one group. A flush of deletions would otherwise span all of
// them, and its compaction into the last level would rewrite the whole layer at once, with twice its disk space.
func splitAtGroup(startKey []byte) (pebble.SpanPolicy, []byte, error) {
	return pebble.SpanPolicy{}, getAllBaseSpan(binary.BigEndian.Uint32(startKey)).End, nil
}

// syncLogsBeforeFlush makes the change logs durable before a flush makes their head positions durable.
// A flush covers only batches that were committed before it began, and their records were appended earlier still.
func (e *Engine) syncLogsBeforeFlush() error {
	if !e.hasUnsyncedLogs.Swap(false) {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(8)
	for _, open := range e.listTables() {
		group.Go(open.view.Load().log.Sync)
	}
	return group.Wait()
}

// flush makes a layer durable. Unlike DB.Flush, it returns if the disk fails.
func (e *Engine) flush(layer *pebble.DB) error {
	flushed, err := layer.AsyncFlush()
	for err == nil {
		select {
		case <-flushed:
			return nil
		case <-time.After(100 * time.Millisecond):
			err = e.getFatalError()
		}
	}
	return err
}

type pebbleLogger struct{ engine *Engine }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.engine.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.engine.options.Logger.Error("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf must not return, so it blocks its goroutine while OnFatal stops the node.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	// Pebble formats a cause with %v, which would hide a full disk from errors.Is.
	for _, argument := range args {
		if cause, isError := argument.(error); isError {
			err = errors.Join(err, cause)
		}
	}
	_ = l.engine.fail(err)
	select {}
}

// readValue appends the value of key to dst, and reports whether there is one.
func readValue(layer *pebble.DB, dst, key []byte) ([]byte, bool, error) {
	value, closer, err := layer.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return dst, false, nil
	}
	if err != nil {
		return dst, false, err
	}
	return append(dst, value...), true, closer.Close()
}

// visitSpan calls visit for each key of span in layer, until it returns false.
func visitSpan(layer pebble.Reader, span pebble.KeyRange, visit func(iterator *pebble.Iterator) (bool, error)) error {
	iterator, err := layer.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return err
	}
	for proceed := iterator.First(); proceed; {
		proceed, err = visit(iterator)
		proceed = proceed && err == nil && iterator.Next()
	}
	return errors.Join(err, iterator.Close())
}

// deleteSpans deletes the spans that have keys. The deletion is not yet durable.
func deleteSpans(layer *pebble.DB, spans ...pebble.KeyRange) error {
	batch := layer.NewBatch()
	defer closeQuietly(batch)
	for _, span := range spans {
		if err := visitSpan(layer, span, func(*pebble.Iterator) (bool, error) {
			return false, batch.DeleteRange(span.Start, span.End, nil)
		}); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
