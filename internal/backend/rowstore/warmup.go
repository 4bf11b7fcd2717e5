package rowstore

import (
	"context"
	"io/fs"
	"slices"
	"strings"
)

const warmUpReadBytes = 1 << 20

// warmPageCache reads the layers' newest files, up to Options.MemoryBytes. After a restart the row cache is empty, so the
// replay and nearly every write look up a row, mostly a recently written one. After a power loss each lookup would
// also wait for the disk, which reads a file many times faster in order. See journal/replication-recovery.md.
//
// It ignores errors: a compaction may delete a file, and a lookup reports a failed disk.
func (e *Engine) warmPageCache(ctx context.Context) {
	buffer, remainingBytes := make([]byte, warmUpReadBytes), e.options.MemoryBytes
	for _, listed := range e.listLayerFiles() {
		if remainingBytes <= 0 || ctx.Err() != nil {
			return
		}
		file, err := e.options.FS.Open(listed.path)
		if err != nil {
			continue
		}
		for err == nil && remainingBytes > 0 && ctx.Err() == nil {
			var count int
			count, err = file.Read(buffer)
			remainingBytes -= int64(count)
		}
		closeQuietly(file)
	}
}

type layerFile struct {
	path string
	info fs.FileInfo
}

// listLayerFiles returns the data files of both layers, newest first.
func (e *Engine) listLayerFiles() []layerFile {
	var files []layerFile
	for _, layer := range []string{"live", "base"} {
		names, _ := e.options.FS.List(e.getPath(layer))
		for _, name := range names {
			path := e.getPath(layer, name)
			if info, err := e.options.FS.Stat(path); err == nil && isDataFile(name) {
				files = append(files, layerFile{path, info})
			}
		}
	}
	slices.SortFunc(files, func(a, b layerFile) int { return b.info.ModTime().Compare(a.info.ModTime()) })
	return files
}

func isDataFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
}
