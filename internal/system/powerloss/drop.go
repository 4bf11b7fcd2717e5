package powerloss

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// DropUnsyncedWrites undoes the unsynced writes of a node that is not running, and returns their number.
// countKept receives the number of each file's unsynced writes, and returns how many of the oldest survive.
func DropUnsyncedWrites(dataDirectory string, countKept func(writeCount int) int) (int, error) {
	journal := filepath.Join(dataDirectory, journalName)
	entries, err := os.ReadDir(journal)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%s has no journal of unsynced writes: the nodes must be built with -tags mutation", dataDirectory)
	}
	droppedCount := 0
	for _, entry := range entries {
		if link, isUndo := strings.CutSuffix(entry.Name(), undoSuffix); isUndo && err == nil {
			var count int
			count, err = undoWrites(filepath.Join(journal, link), countKept)
			droppedCount += count
		}
	}
	return droppedCount, errors.Join(err, os.RemoveAll(journal), os.Mkdir(journal, 0o700))
}

type undoRecord struct {
	offset, size int64
	data         []byte
}

func undoWrites(link string, countKept func(int) int) (int, error) {
	encoded, err := os.ReadFile(link + undoSuffix)
	if err != nil {
		return 0, err
	}
	// An incomplete last record belongs to a write that never started.
	var records []undoRecord
	for len(encoded) >= recordHeaderBytes {
		end := recordHeaderBytes + int(binary.LittleEndian.Uint64(encoded[16:]))
		if end > len(encoded) {
			break
		}
		records = append(records, undoRecord{int64(binary.LittleEndian.Uint64(encoded)), int64(binary.LittleEndian.Uint64(encoded[8:])), encoded[recordHeaderBytes:end]})
		encoded = encoded[end:]
	}
	file, err := os.OpenFile(link, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	records = records[countKept(len(records)):]
	for _, record := range slices.Backward(records) {
		_, writeErr := file.WriteAt(record.data, record.offset)
		err = errors.Join(err, writeErr, file.Truncate(record.size))
	}
	return len(records), errors.Join(err, file.Close())
}
