package admission

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestConcurrentPacedFilesKeepTheirContents(t *testing.T) {
	fs, directory := NewPacedFS(vfs.Default, 64<<10, OpenDiskLock(filepath.Join(t.TempDir(), "lock"), 0)), t.TempDir()
	var writers sync.WaitGroup
	for seed := range byte(6) {
		writers.Go(func() {
			source := rand.NewChaCha8([32]byte{seed})
			random, expected, path := rand.New(source), make([]byte, 1<<20), filepath.Join(directory, string('a'+seed))
			_, _ = source.Read(expected)
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			var count int
			for offset := 0; offset < len(expected) && err == nil; offset += count {
				if part := bytes.Clone(expected[offset:min(offset+random.IntN(200_000), len(expected))]); seed%2 == 0 {
					count, err = file.Write(part)
				} else {
					count, err = file.WriteAt(part, int64(offset))
				}
				if err == nil && random.IntN(4) == 0 {
					err = file.SyncData()
				}
			}
			if err == nil {
				err = file.Close()
			}
			if actual, _ := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("file %d has %d bytes that differ from those written: %v", seed, len(actual), err)
			}
		})
	}
	writers.Wait()
}

func TestRemovedFileStaysWholeForItsOtherReferences(t *testing.T) {
	fs, directory := NewPacedFS(vfs.Default, 64<<10, nil).(*pacedFS), t.TempDir()
	expected := bytes.Repeat([]byte("data"), shrinkStepBytes)
	for _, name := range []string{"linked", "open", "unused"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), expected, 0o600))
	}
	requireNoError(t, os.Link(filepath.Join(directory, "linked"), filepath.Join(directory, "link")))
	reader, err := os.Open(filepath.Join(directory, "open"))
	requireNoError(t, err)
	defer reader.Close()
	for _, name := range []string{"linked", "open", "unused"} {
		requireNoError(t, fs.Remove(filepath.Join(directory, name)))
	}
	if names, err := fs.List(directory); err != nil || len(names) != 1 {
		t.Fatalf("the directory has %v: %v", names, err)
	}
	for fs.removedCount.Load() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	linked, err := os.ReadFile(filepath.Join(directory, "link"))
	requireNoError(t, err)
	opened, err := io.ReadAll(reader)
	requireNoError(t, err)
	if !bytes.Equal(linked, expected) || !bytes.Equal(opened, expected) {
		t.Fatalf("the link has %d bytes and the open file %d, expected %d", len(linked), len(opened), len(expected))
	}
}

// failingFile fails its first write-back only, as the kernel reports a disk error only once.
type failingFile struct {
	vfs.File
	hasFailed atomic.Bool
}

func (f *failingFile) Fd() uintptr {
	if f.hasFailed.Swap(true) {
		return f.File.Fd()
	}
	return vfs.InvalidFd
}

func TestFailedWriteBackFailsEveryLaterSync(t *testing.T) {
	const pieceBytes = 64 << 10
	for name, byteCount := range map[string]int{
		"last piece": minPacedBytes, "whole piece": pieceBytes, "earlier piece": 3 * pieceBytes,
	} {
		fs := NewPacedFS(vfs.Default, pieceBytes, nil)
		file, err := fs.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		paced := file.(*pacedFile)
		paced.File = &failingFile{File: paced.File}
		_, _ = file.Write(make([]byte, byteCount)) // The write-back may fail after the write has returned.
		for i, call := range []func() error{file.Sync, file.SyncData, file.Close} {
			if err := call(); !errors.Is(err, unix.EBADF) {
				t.Errorf("%s: call %d returned %v, expected the write-back's EBADF", name, i, err)
			}
		}
	}
}
