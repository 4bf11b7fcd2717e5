package powerloss

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlySyncedAndKeptWritesSurvive(t *testing.T) {
	for keptCount, expected := range []string{"synced", "syNCED and", "syNCED and more"} {
		directory := t.TempDir()
		wrapped, err := Wrap(vfs.Default, directory)
		if err != nil {
			t.Fatal(err)
		}
		created, renamed := filepath.Join(directory, "created"), filepath.Join(directory, "renamed")
		file, err := wrapped.Create(created, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, appendErr := file.Write([]byte("synced"))
		syncErr := file.SyncData()
		_, overwriteErr := file.WriteAt([]byte("NCED and"), 2)
		_, extendErr := file.WriteAt([]byte(" more"), 10)
		if err := errors.Join(appendErr, syncErr, overwriteErr, extendErr, file.Close(), wrapped.Rename(created, renamed)); err != nil {
			t.Fatal(err)
		}
		droppedCount, dropErr := DropUnsyncedWrites(directory, func(int) int { return keptCount })
		actual, err := os.ReadFile(renamed)
		if err := errors.Join(dropErr, err); err != nil || string(actual) != expected || droppedCount != 2-keptCount {
			t.Errorf("with %d kept writes, %d are dropped and the file is %q: expected %q (error %v)", keptCount, droppedCount, actual, expected, err)
		}
	}
}

func TestANodeWithoutAJournalIsAnError(t *testing.T) {
	if _, err := DropUnsyncedWrites(t.TempDir(), nil); err == nil {
		t.Fatal("a directory without a journal is accepted")
	}
}
