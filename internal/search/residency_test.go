package search

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/query"
)

// Dropping the pages of a file that is on the heap, as those of a memory file system are, would zero it.
func TestQueriesThatDropTheirPagesGiveTheSameResult(t *testing.T) {
	t.Parallel()
	for name, fs := range map[string]vfs.FS{"mapped": vfs.Default, "heap": vfs.NewCrashableMem()} {
		t.Run(name, func(t *testing.T) {
			const rowCount = 5000
			r := newTestReplica(t, Options{FS: fs, Directory: t.TempDir(), Schema: shipments, ShardCount: benchmarkShards}, defaultLimits)
			requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{}, listShipments(0, rowCount))))
			q, err := query.Parse(shipments, []byte(`{"filter":{"status":["status1","status2"]},"sort":"-weight_grams","facets":["carrier"]}`))
			requireNoError(t, err)
			expected, err := r.search(q)
			requireNoError(t, err)
			if expected.Total == 0 {
				t.Fatal("the query matches no row")
			}
			r.engine.mappings.isOverrun.Store(true)
			for range 2 {
				actual, err := r.search(q)
				if requireNoError(t, err); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("the result is %+v, expected %+v", actual, expected)
				}
			}
		})
	}
}
