package integrity

import (
	"context"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// checkBlobRewrites makes the database in directory verify each blob file before it rewrites it, because Pebble 2.1
// panics if the rewrite reads a damaged block. Damage goes to the DataCorruption listener, which must stop the node.
func checkBlobRewrites(directory string, options *pebble.Options) {
	fs, listener := options.FS, options.EventListener
	if listener == nil || listener.DataCorruption == nil {
		return
	}
	var inputPaths sync.Map
	options.AddEventListener(pebble.EventListener{
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			inputPaths.Store(info.JobID, fs.PathJoin(directory, fmt.Sprint(info.Input.DiskFileNum, ".blob")))
		},
		// This is the rewrite's first event without the database's mutex.
		BlobFileCreated: func(info pebble.BlobFileCreateInfo) {
			path, isRewrite := inputPaths.LoadAndDelete(info.JobID)
			if !isRewrite {
				return
			}
			if err := readBlobFile(fs, path.(string), checkBlobBlocks); IsDamage(err) {
				listener.DataCorruption(pebble.DataCorruptionInfo{Path: path.(string), Details: err})
				select {}
			}
		},
		// The defaults of these two would log an error twice, or exit.
		BackgroundError: func(error) {},
		DataCorruption:  func(pebble.DataCorruptionInfo) {},
	})
}

func checkBlobBlocks(reader *blob.FileReader) error {
	// Pebble does not export the decoder of the index block, whose format sstable/blob documents.
	const indexHeaderBytes, offsetsColumn = 4, 1
	ctx := context.Background()
	index, err := reader.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), indexHeaderBytes)
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range decoder.Rows() {
		handle := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}
