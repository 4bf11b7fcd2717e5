package integrity

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var blobKey = []byte("key")

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newBlobOptions() *pebble.Options {
	options := &pebble.Options{FS: vfs.Default, FormatMajorVersion: pebble.FormatValueSeparation}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 10}
	}
	return options
}

// createBlobDatabase returns the path of the only blob file of the database directory/db.
func createBlobDatabase(t *testing.T, directory string) string {
	db, err := pebble.Open(filepath.Join(directory, "db"), newBlobOptions())
	requireNoError(t, err)
	requireNoError(t, errors.Join(db.Set(blobKey, bytes.Repeat(blobKey, 100), nil), db.Flush(), db.Close()))
	paths, err := filepath.Glob(filepath.Join(directory, "db", "*.blob"))
	requireNoError(t, err)
	return paths[0]
}

func TestMissingOrTruncatedBlobIsReportedAsDamage(t *testing.T) {
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 40) }} {
		for _, isOpen := range []bool{false, true} {
			directory := t.TempDir()
			path := createBlobDatabase(t, directory)
			if !isOpen {
				requireNoError(t, damage(path))
			}
			record, err := OpenRecord(vfs.Default, directory)
			requireNoError(t, err)
			db, err := record.OpenDatabase("db", newBlobOptions(), SaveAtEachSync)
			if isOpen {
				requireNoError(t, errors.Join(err, damage(path)))
			}
			if err == nil {
				// Get reports the error of a blob only when its result is closed.
				_, result, getErr := db.Get(blobKey)
				requireNoError(t, getErr)
				err = result.Close()
				requireNoError(t, db.Close())
			}
			if !IsDamage(err) {
				t.Errorf("with isOpen = %t the error is %v, expected damage", isOpen, err)
			}
		}
	}
}

func TestCrashOverCorruptionMarksTheStorage(t *testing.T) {
	const directoryVariable = "TABLESPLIT_CRASH_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		requireNoError(t, Quarantine{DataDirectory: directory}.WatchCrashes())
		requireNoError(t, os.Remove(createBlobDatabase(t, directory)))
		db, err := pebble.Open(filepath.Join(directory, "db"), newBlobOptions())
		requireNoError(t, err)
		_, _, _ = db.Get(blobKey)
		return
	}
	q := Quarantine{DataDirectory: t.TempDir()}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), directoryVariable+"="+q.DataDirectory)
	output, _ := child.CombinedOutput()
	if requireNoError(t, q.WatchCrashes()); !q.IsMarked() {
		t.Fatalf("the storage is not marked after this output:\n%s", output)
	}
	if requireNoError(t, errors.Join(q.MoveStores(), q.WatchCrashes())); q.IsMarked() {
		t.Fatal("the same crash marked the storage again")
	}
}
