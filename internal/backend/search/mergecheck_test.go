package search

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// substitutingFS gives each new segment file the valid contents of another, as a faulty builder would.
type substitutingFS struct {
	vfs.FS
	contents []byte
}

func (fs *substitutingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, segmentSuffix) {
		return file, err
	}
	_, err = file.Write(bytes.Clone(fs.contents))
	return discardingFile{file}, err
}

type discardingFile struct{ vfs.File }

func (discardingFile) Write(data []byte) (int, error) { return len(data), nil }

func TestRewriteThatChangesTheRowsReplacesNothing(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func([]change.Row) []change.Row{
		"lost row":      func(rows []change.Row) []change.Row { return slices.Delete(rows, 3, 4) },
		"older version": func(rows []change.Row) []change.Row { rows[3].Version.Position--; return rows },
	} {
		t.Run(name, func(t *testing.T) {
			disk := &substitutingFS{FS: vfs.NewMem()}
			options := Options{FS: disk, Schema: shipments, ShardCount: benchmarkShards, MemoryBytes: 16 << 20}
			r, rows := newTestReplica(t, options, defaultLimits), listShipments(0, 10)
			requireNoError(t, r.streamRows(rows))
			disk.contents = r.encodeChunk(change.KeyRange{}, damage(slices.Clone(rows))).attachment
			_, err := r.moveRows(func() (*view, *run) { return newView(r.index.memtables[:1], nil), nil })
			assertError(t, err, failure.Corrupt, "expected 10 rows")
			if actual := r.listRows(); len(actual) != len(rows) || actual[3].Version != rows[3].Version {
				t.Fatalf("the partition has the rows %+v, expected %+v", actual, rows)
			}
		})
	}
}
