package replicationtest

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

// MapMachine is a string map that is durable only up to its last flush.
//
// The command "key=value" sets a key and returns its previous value. With an
// attachment, the value is FormatAttachment of the file instead.
type MapMachine struct {
	// RestoreCount is the number of snapshots restored since the machine was opened.
	RestoreCount atomic.Int64

	fs              vfs.FS
	directory, path string
	durableIndex    atomic.Uint64
	isFlushing      atomic.Bool

	// saveMutex orders writes to the file, and guards isClosed.
	saveMutex sync.Mutex
	isClosed  bool

	mutex sync.Mutex
	state MapState
}

// MapState is the contents of a MapMachine.
type MapState struct {
	Index  uint64
	Values map[string]string
	// HistoryChecksum covers every applied command in order, so that diverged replicas differ for good.
	HistoryChecksum uint32
	// IsPartial is set between the two rounds of a restore.
	IsPartial bool
}

// OpenMapMachine is a value for Options.OpenStateMachine.
func OpenMapMachine(node *Node, group *replication.Group) (replication.StateMachine, error) {
	m := &MapMachine{
		fs: node.FS, directory: node.Directory, path: node.FS.PathJoin(node.Directory, fmt.Sprintf("map-%d", group.ID())),
		state: MapState{Values: map[string]string{}},
	}
	data, err := readFile(m.fs, m.path)
	if errors.Is(err, os.ErrNotExist) {
		return m, nil
	} else if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&m.state)
	}
	m.durableIndex.Store(m.state.Index)
	return m, err
}

// FormatAttachment is the value that a MapMachine stores for an attachment.
func FormatAttachment(data []byte) string {
	return fmt.Sprintf("%d:%08x", len(data), crc32.ChecksumIEEE(data))
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// Get returns the local value of key.
func (m *MapMachine) Get(key string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.Values[key]
}

// CopyState returns the local contents.
func (m *MapMachine) CopyState() MapState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.state
	state.Values = maps.Clone(state.Values)
	return state
}

// AppliedIndex implements replication.StateMachine.
func (m *MapMachine) AppliedIndex() uint64 { return m.CopyState().Index }

// DurableIndex implements replication.StateMachine.
func (m *MapMachine) DurableIndex() uint64 { return m.durableIndex.Load() }

// Apply implements replication.StateMachine.
func (m *MapMachine) Apply(commands []replication.Command, lastIndex uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.state.IsPartial {
		return fmt.Errorf("index %d is applied to a partial state", lastIndex)
	}
	if lastIndex <= m.state.Index {
		return fmt.Errorf("index %d is applied after %d", lastIndex, m.state.Index)
	}
	for i, command := range commands {
		key, value, _ := bytes.Cut(command.Data, []byte("="))
		if command.AttachmentPath != "" {
			data, err := readFile(m.fs, command.AttachmentPath)
			if err != nil {
				return err
			}
			value = []byte(FormatAttachment(data))
		}
		commands[i].Result = []byte(m.state.Values[string(key)])
		m.state.Values[string(key)] = string(value)
		m.state.HistoryChecksum = crc32.Update(m.state.HistoryChecksum, crc32.IEEETable, command.Data)
	}
	m.state.Index = lastIndex
	return nil
}

// RequestFlush implements replication.StateMachine.
func (m *MapMachine) RequestFlush() {
	if !m.isFlushing.Swap(true) {
		go func() {
			defer m.isFlushing.Store(false)
			// A failed flush leaves DurableIndex unchanged.
			_ = m.Flush()
		}()
	}
}

// Flush makes the applied commands durable.
func (m *MapMachine) Flush() error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	if m.isClosed {
		return nil
	}
	return m.save(m.CopyState())
}

func (m *MapMachine) save(state MapState) error {
	file, err := m.fs.Create(m.path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(gob.NewEncoder(file).Encode(state), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := errors.Join(m.fs.Rename(m.path+".tmp", m.path), fsutil.SyncDirectory(m.fs, m.directory)); err != nil {
		return err
	}
	m.durableIndex.Store(state.Index)
	return nil
}

type mapSnapshot struct{ state MapState }

func (s mapSnapshot) Index() uint64 { return s.state.Index }
func (s mapSnapshot) Close() error  { return nil }

func (s mapSnapshot) WriteTo(writer io.Writer) (int64, error) {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(s.state); err != nil {
		return 0, err
	}
	return buffer.WriteTo(writer)
}

// OpenSnapshot implements replication.SnapshotStateMachine.
func (m *MapMachine) OpenSnapshot() (replication.Snapshot, error) {
	return mapSnapshot{m.CopyState()}, nil
}

// Restore implements replication.SnapshotStateMachine.
func (m *MapMachine) Restore(reader io.Reader, index uint64) error {
	state := MapState{Values: map[string]string{}}
	if err := gob.NewDecoder(reader).Decode(&state); err != nil {
		return err
	}
	if state.Index != index {
		return fmt.Errorf("the snapshot is at index %d, expected %d", state.Index, index)
	}
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.mutex.Lock()
	m.state = state
	m.mutex.Unlock()
	m.RestoreCount.Add(1)
	return m.save(state)
}

// Close implements replication.StateMachine. It does not flush.
func (m *MapMachine) Close() error {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	m.isClosed = true
	return nil
}

// Destroy implements replication.StateMachine.
func (m *MapMachine) Destroy() error {
	return errors.Join(m.Close(), m.fs.RemoveAll(m.path), fsutil.SyncDirectory(m.fs, m.directory))
}
