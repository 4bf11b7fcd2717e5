package controller

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
)

const (
	// maxEventCount limits the audit log. Older events remain in the controller nodes' process logs.
	maxEventCount = 10000
	// maxCommandIDCount limits the commands whose retries are recognized.
	maxCommandIDCount = 4096
)

var _ replication.SnapshotStateMachine = (*StateMachine)(nil)

// StateMachine is the controller's replication.StateMachine.
type StateMachine struct {
	path    string
	onEvent func(admin.Event)
	flushes sync.WaitGroup
	// fileMutex is held while the file is written, and taken before mutex.
	fileMutex sync.Mutex

	mutex        sync.Mutex
	image        image
	durableIndex uint64
	isFlushing   bool
	flushErr     error
	// changed is closed and replaced when the State changes.
	changed chan struct{}
}

// OpenStateMachine loads the state in directory. onEvent gets each audit event as it is applied.
func OpenStateMachine(directory string, onEvent func(admin.Event)) (*StateMachine, error) {
	machine := &StateMachine{path: filepath.Join(directory, "state.json"), onEvent: onEvent, image: image{State: &State{}}, changed: make(chan struct{})}
	data, err := os.ReadFile(machine.path)
	if errors.Is(err, os.ErrNotExist) {
		return machine, os.MkdirAll(directory, 0o700)
	}
	if err == nil {
		machine.image, err = decodeImage(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", machine.path, err)
	}
	machine.durableIndex = machine.image.AppliedIndex
	return machine, nil
}

// getImage returns the current image, and a channel that is closed when its State is replaced.
func (m *StateMachine) getImage() (image, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.image, m.changed
}

func (m *StateMachine) publishLocked() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// AppliedIndex implements replication.StateMachine.
func (m *StateMachine) AppliedIndex() uint64 {
	current, _ := m.getImage()
	return current.AppliedIndex
}

// Apply implements replication.StateMachine.
func (m *StateMachine) Apply(commands []replication.Command, lastIndex uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range commands {
		var command Command
		if err := decodeWhole(commands[i].Data, &command); err != nil {
			return fmt.Errorf("this release cannot decode a controller command at or before index %d: %w", lastIndex, err)
		}
		commands[i].Err = m.applyLocked(&command)
	}
	m.image.AppliedIndex = lastIndex
	return m.flushErr
}

func (m *StateMachine) applyLocked(command *Command) error {
	if slices.Contains(m.image.CommandIDs, command.ID) {
		return nil
	}
	state, err := command.apply(m.image.State)
	if err != nil {
		return err
	}
	m.image.State = state
	m.image.CommandIDs = appendBounded(m.image.CommandIDs, command.ID, maxCommandIDCount)
	if command.Event != nil {
		m.image.Events = appendBounded(m.image.Events, *command.Event, maxEventCount)
		m.onEvent(*command.Event)
	}
	m.publishLocked()
	return nil
}

// appendBounded keeps the last limit elements. It leaves the elements of list unchanged, so older images stay valid.
func appendBounded[T any](list []T, element T, limit int) []T {
	return append(list[max(0, len(list)+1-limit):], element)
}

// DurableIndex implements replication.StateMachine.
func (m *StateMachine) DurableIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.durableIndex
}

// RequestFlush implements replication.StateMachine. A failure is returned by the next Apply.
func (m *StateMachine) RequestFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isFlushing {
		return
	}
	m.isFlushing = true
	m.flushes.Go(func() {
		m.fileMutex.Lock()
		defer m.fileMutex.Unlock()
		current, _ := m.getImage()
		err := m.writeFile(current)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isFlushing, m.flushErr = false, err; err == nil {
			m.durableIndex = current.AppliedIndex
		}
	})
}

func (m *StateMachine) writeFile(written image) error {
	data, err := written.encode()
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(m.path, data, 0o600)
}

type snapshot struct {
	*bytes.Reader
	index uint64
}

func (s snapshot) Index() uint64 { return s.index }
func (s snapshot) Close() error  { return nil }

// OpenSnapshot implements replication.SnapshotStateMachine.
func (m *StateMachine) OpenSnapshot() (replication.Snapshot, error) {
	current, _ := m.getImage()
	data, err := current.encode()
	return snapshot{bytes.NewReader(data), current.AppliedIndex}, err
}

// Restore implements replication.SnapshotStateMachine.
func (m *StateMachine) Restore(reader io.Reader, index uint64) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	restored, err := decodeImage(data)
	if err != nil {
		return err
	}
	restored.AppliedIndex = index
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	if err := m.writeFile(restored); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.image, m.durableIndex = restored, index
	m.publishLocked()
	return nil
}

// Close implements replication.StateMachine.
func (m *StateMachine) Close() error {
	m.flushes.Wait()
	return nil
}

// Destroy implements replication.StateMachine.
func (m *StateMachine) Destroy() error {
	m.flushes.Wait()
	return os.RemoveAll(m.path)
}
