package integrity

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Pebble 2.1 panics, on whichever goroutine, when it finds a blob file missing or its footer damaged.
// The checks in this file come first, and return an error instead.

// checkBlobsExist opens the database read-only, so that no compaction reads a blob and no file is deleted.
func checkBlobsExist(path string, options *pebble.Options) error {
	options = options.Clone()
	options.ReadOnly = true
	db, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	for file := range db.DebugCurrentVersion().BlobFiles.All() {
		_, statErr := options.FS.Stat(options.FS.PathJoin(path, fmt.Sprint(file.Physical.FileNum, ".blob")))
		err = errors.Join(err, statErr)
	}
	return errors.Join(err, db.Close())
}

// blobCheckingFS verifies the footer of each blob file that Pebble opens.
type blobCheckingFS struct{ vfs.FS }

func (fs blobCheckingFS) Unwrap() vfs.FS { return fs.FS }

func (fs blobCheckingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(path, ".blob") {
		if err := checkBlobFooter(fs.FS, path); IsDamage(err) {
			// Pebble does not recognize this error as corruption, and so passes it on.
			return nil, failure.New(failure.Corrupt, "%s is corrupt: %v", path, err)
		}
	}
	return fs.FS.Open(path, options...)
}

func checkBlobFooter(fs vfs.FS, path string) error {
	return readBlobFile(fs, path, func(*blob.FileReader) error { return nil })
}

func readBlobFile(fs vfs.FS, path string, read func(*blob.FileReader) error) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	// The reader holds nothing but the file.
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return read(reader)
}
