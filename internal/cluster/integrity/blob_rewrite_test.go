package integrity

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRewriteOfADamagedBlobFileIsReportedAsDamage(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		directory, options, results := t.TempDir(), newBlobOptions(), make(chan error, 16)
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 0.1}
		}
		options.EventListener = &pebble.EventListener{
			DataCorruption:     func(info pebble.DataCorruptionInfo) { results <- info.Details },
			BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { results <- info.Err },
		}
		record, err := OpenRecord(vfs.Default, directory)
		requireNoError(t, err)
		db, err := record.OpenDatabase("db", options, SaveAtEachSync)
		requireNoError(t, err)
		for key := range byte(100) {
			requireNoError(t, db.Set([]byte{key}, []byte(strings.Repeat(rand.Text(), 20)), pebble.NoSync))
		}
		requireNoError(t, db.Flush())
		if isDamaged {
			paths, _ := filepath.Glob(filepath.Join(directory, "db", "*.blob"))
			data, err := os.ReadFile(paths[0])
			data[len(data)/2] ^= 0xff
			requireNoError(t, errors.Join(err, os.WriteFile(paths[0], data, 0o600)))
		}
		for key := range byte(50) {
			requireNoError(t, db.Delete([]byte{2 * key}, pebble.NoSync))
		}
		requireNoError(t, db.Compact(t.Context(), []byte{0}, []byte{255}, false))
		select {
		case err = <-results:
		case <-time.After(time.Minute):
			t.Fatal("the blob file was not rewritten")
		}
		if !isDamaged {
			requireNoError(t, errors.Join(err, db.Close()))
		} else if !IsDamage(err) {
			t.Fatalf("got error %v, expected damage", err)
		}
	}
}
