package replicationtest

import (
	"bytes"
	"context"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

// OpenExport implements replication.IncrementalStateMachine.
func (m *MapMachine) OpenExport() (replication.Export, error) { return mapSnapshot{m.CopyState()}, nil }

func (s mapSnapshot) Serve(_ context.Context, _ []byte, send func([]byte) error) error {
	var buffer bytes.Buffer
	if _, err := s.WriteTo(&buffer); err != nil {
		return err
	}
	return send(buffer.Bytes())
}

// IsPartial implements replication.IncrementalStateMachine.
func (m *MapMachine) IsPartial() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.IsPartial
}

// RunRestoreRound implements replication.IncrementalStateMachine. The first round only makes the state partial.
func (m *MapMachine) RunRestoreRound(ctx context.Context, donor replication.Donor) error {
	if !m.IsPartial() {
		m.mutex.Lock()
		m.state.IsPartial = true
		m.mutex.Unlock()
		return m.Flush()
	}
	return donor.Fetch(ctx, nil, func(item []byte) error { return m.Restore(bytes.NewReader(item), donor.Index()) })
}
