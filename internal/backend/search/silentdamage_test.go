package search

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// mapForWriting returns the bytes of a file. Like a faulty disk, a store to them causes no notification.
func mapForWriting(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	requireNoError(t, err)
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, unix.Munmap(data)) })
	return data
}

// listReads returns queries of each form and point reads of some of rows.
func listReads(t *testing.T, r *testReplica, rows []change.Row) (reads []func() (any, error)) {
	for _, body := range []string{
		`{"limit": 1000, "facets": ["status", "carrier", "origin", "destination"]}`,
		`{"filter": {"account_id": [2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12]}, "facets": ["status"]}`,
		`{"filter": {"account_id": 1, "weight_grams": {"gte": 200000}}, "sort": "-weight_grams"}`,
		`{"filter": {"tracking_number": {"prefix": "RV5"}, "description": {"match": "word7"}}, "sort": "created_at"}`,
	} {
		q, err := query.Parse(shipments, []byte(body))
		requireNoError(t, err)
		reads = append(reads, func() (any, error) { return r.search(q) })
	}
	for i := 0; i < len(rows); i += 50 {
		reads = append(reads, func() (any, error) { return r.readRow(&change.Read{Key: rows[i].Key}) })
	}
	return reads
}

func TestSilentlyChangedByteNeverReachesAnAnswer(t *testing.T) {
	t.Parallel()
	for _, format := range []segment.Format{segment.FormatV1, segment.FormatV2} {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			t.Parallel()
			options := Options{FS: vfs.Default, Directory: t.TempDir(), Schema: shipments, ShardCount: benchmarkShards}
			options.MemoryBytes = 16 << 20
			r, rows := newTestReplica(t, options, defaultLimits), listShipments(0, 1000)
			r.chunkFormat = format
			requireNoError(t, r.commitEntry(r.encodeChunk(change.KeyRange{}, rows)))
			requireNoError(t, r.writeCheckpoint())
			reads, data := listReads(t, r, rows), mapForWriting(t, r.directory.getSegmentPath(1))
			var expected []any
			for _, read := range reads {
				answer, err := read()
				requireNoError(t, err)
				expected = append(expected, answer)
			}
			random, detectedCount := rand.New(rand.NewPCG(1, 0)), 0
			for range 5 * *seedCount {
				r.releaseResources()
				requireNoError(t, r.open())
				bit := random.IntN(8 * len(data))
				data[bit/8] ^= 1 << (bit % 8)
				for i, read := range reads {
					if answer, err := read(); err != nil {
						assertError(t, err, failure.Corrupt, "checksum")
						_, err = read()
						assertError(t, err, failure.Corrupt, "search/0 stopped")
						detectedCount++
						break
					} else if !reflect.DeepEqual(answer, expected[i]) {
						t.Fatalf("read %d returned a wrong answer after bit %d of the segment changed", i, bit)
					}
				}
				data[bit/8] ^= 1 << (bit % 8)
			}
			if detectedCount == 0 {
				t.Fatal("no read reached a changed bit")
			}
		})
	}
}
