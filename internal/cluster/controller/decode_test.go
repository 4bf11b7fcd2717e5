package controller

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestReplicaStopsAtAnUnknownField(t *testing.T) {
	machine, err := OpenStateMachine(t.TempDir(), nil)
	if err != nil {
		t.Fatal(err)
	}
	expectStop := func(input string, err error) {
		if err == nil || failure.Is(err, failure.Corrupt) || machine.AppliedIndex() != 0 {
			t.Errorf("%s: the error is %v, and the replica is at index %d", input, err, machine.AppliedIndex())
		}
	}
	for _, command := range []string{`{"id":"a","newer":1}`, `{"id":"b","pause":{"newer":1}}`, `{"id":"c"}{}`} {
		expectStop(command, machine.Apply([]replication.Command{{Data: []byte(command)}}, 1))
	}
	const newer = `{"state":{"newer":1}}`
	snapshot, err := json.Marshal(imageFile{FormatVersion: formatVersion, Checksum: xxh3.HashString(newer), Image: []byte(newer)})
	if err != nil {
		t.Fatal(err)
	}
	expectStop(newer, machine.Restore(bytes.NewReader(snapshot), 1))
}
