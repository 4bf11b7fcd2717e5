package integrity

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// The file of a Record is recordMagic, the JSON of its prefixes, and the checksum of both (4).
const (
	recordName = "progress"
	// recordMagic ends with the format version.
	recordMagic = "TSPRG001"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record says how much of the manifest of each Pebble database in one directory was durable.
//
// Pebble takes a manifest that is damaged, truncated or old for one that a crash interrupted: it opens an earlier state
// and deletes the newer sstables. It takes a missing database for a new one. Only a file outside it can tell them apart.
type Record struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// prefixes is by the name of the database. isDirty means that the file has older ones.
	prefixes map[string]manifestPrefix
	isDirty  bool
}

// manifestPrefix identifies the first Length bytes of a manifest.
type manifestPrefix struct {
	Number   uint64 `json:"number"`
	Length   int    `json:"length"`
	Checksum uint32 `json:"checksum"`
}

func newManifestPrefix(number uint64, data []byte) manifestPrefix {
	return manifestPrefix{Number: number, Length: len(data), Checksum: crc32.Checksum(data, castagnoli)}
}

func parseManifestName(name string) (number uint64, isManifest bool) {
	_, err := fmt.Sscanf(name, "MANIFEST-%d", &number)
	return number, err == nil
}

// OpenRecord reads the Record of directory. It is empty if the directory is new or from a release that wrote none.
func OpenRecord(fileSystem vfs.FS, directory string) (*Record, error) {
	r := &Record{fs: fileSystem, directory: directory, prefixes: map[string]manifestPrefix{}}
	path := fileSystem.PathJoin(directory, recordName)
	data, err := readDurably(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < len(recordMagic) || string(data[:len(recordMagic)]) != recordMagic {
		return nil, failure.New(failure.Corrupt, "%s starts with %.8q; expected format %q", path, data, recordMagic)
	}
	if crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, failure.New(failure.Corrupt, "%s fails its checksum", path)
	}
	return r, json.Unmarshal(data[len(recordMagic):end], &r.prefixes)
}

// IsEmpty reports whether no database has been recorded.
func (r *Record) IsEmpty() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.prefixes) == 0
}

// SavePolicy says when a database's progress reaches the file of the Record.
type SavePolicy bool

const (
	// SaveAtEachSync is for the database that says what the others must hold.
	SaveAtEachSync SavePolicy = true
	// SaveLazily costs no sync. The progress is saved before a database with SaveAtEachSync commits, and by Save.
	SaveLazily SavePolicy = false
)

// OpenDatabase opens the named subdirectory, and tracks its manifest from then on. If the database holds less than
// the Record says, it changes no file and returns an error for which IsDamage holds.
func (r *Record) OpenDatabase(name string, options *pebble.Options, policy SavePolicy) (db *pebble.DB, err error) {
	path := r.fs.PathJoin(r.directory, name)
	defer func() {
		// Pebble reports some malformed files by a panic, and many by an error of no particular type.
		if cause := recover(); cause != nil {
			if err, _ = cause.(error); err == nil {
				err = fmt.Errorf("%v", cause)
			}
		}
		if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && !isSystemError {
			err = failure.New(failure.Corrupt, "%s is damaged: %v", path, err)
		}
	}()
	if err := r.checkManifest(name); err != nil {
		return nil, err
	}
	if exists := r.getPrefix(name).Number > 0; exists {
		if err := checkBlobsExist(path, options); err != nil {
			return nil, err
		}
	}
	checkBlobRewrites(path, options)
	options.FS = &manifestFS{FS: blobCheckingFS{options.FS}, record: r, name: name, policy: policy}
	return openPebble(path, options)
}

// checkManifest compares a database's current manifest with the Record, and then records all of it.
func (r *Record) checkManifest(database string) error {
	expected, directory := r.getPrefix(database), r.fs.PathJoin(r.directory, database)
	name, err := atomicfs.ReadMarker(r.fs, directory, "manifest")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	number, exists := parseManifestName(name)
	if number < expected.Number {
		return fmt.Errorf("the current manifest is %q, expected number %d or higher", name, expected.Number)
	} else if !exists {
		return nil
	}
	data, err := readDurably(r.fs, r.fs.PathJoin(directory, name))
	if err != nil {
		return err
	}
	// A later manifest starts with the whole state of its predecessor, and Pebble refuses one without that.
	actual := newManifestPrefix(number, data[:min(len(data), expected.Length)])
	if number == expected.Number && actual != expected {
		return fmt.Errorf("%s starts with %d bytes with checksum %08x, expected %d bytes with checksum %08x",
			name, actual.Length, actual.Checksum, expected.Length, expected.Checksum)
	}
	r.setPrefix(database, newManifestPrefix(number, data))
	return r.Save()
}

// readDurably returns a file's contents and syncs them, because a killed process may not have.
func readDurably(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Sync(), file.Close(), fsutil.SyncDirectory(fileSystem, fileSystem.PathDir(path)))
}

func (r *Record) getPrefix(name string) manifestPrefix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.prefixes[name]
}

func (r *Record) setPrefix(name string, prefix manifestPrefix) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prefixes[name], r.isDirty = prefix, r.isDirty || prefix != r.prefixes[name]
}

// Save makes the Record durable.
func (r *Record) Save() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isDirty {
		return nil
	}
	encoded, err := json.Marshal(r.prefixes)
	if err != nil {
		return err
	}
	data, path := append([]byte(recordMagic), encoded...), r.fs.PathJoin(r.directory, recordName)
	file, err := r.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := r.fs.Rename(path+".new", path); err != nil {
		return err
	}
	err = fsutil.SyncDirectory(r.fs, r.directory)
	r.isDirty = err != nil
	return err
}
