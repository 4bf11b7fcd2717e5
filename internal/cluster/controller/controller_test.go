package controller

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func openMachine(t *testing.T, directory string) *StateMachine {
	machine, err := OpenStateMachine(directory, func(admin.Event) {})
	if err != nil {
		t.Fatal(err)
	}
	return machine
}

// applyCommand returns the state after the command, and the command's error.
func applyCommand(t *testing.T, machine *StateMachine, command Command) (*State, error) {
	data, err := json.Marshal(command)
	commands := []replication.Command{{Data: data}}
	if err != nil || machine.Apply(commands, machine.AppliedIndex()+1) != nil {
		t.Fatalf("command %s could not be applied", data)
	}
	current, _ := machine.getImage()
	return current.State, commands[0].Err
}

func TestDelayedDuplicateDoesNotUndoALaterCommand(t *testing.T) {
	machine := openMachine(t, t.TempDir())
	pause := Command{ID: "1", Pause: &admin.PauseRequest{Target: "search", IsPaused: true}}
	if state, _ := applyCommand(t, machine, pause); !state.IsPaused("search/3") || state.IsPaused("shard/3") {
		t.Fatalf("the paused sinks are %v", state.Paused)
	}
	_, _ = applyCommand(t, machine, Command{ID: "2", Pause: &admin.PauseRequest{Target: "search"}})
	if state, _ := applyCommand(t, machine, pause); state.IsPaused("search/3") {
		t.Fatal("the duplicate paused the index again")
	}
}

func TestVerifyFromBeforeARebuildDoesNotCount(t *testing.T) {
	machine := openMachine(t, t.TempDir())
	record := &VerifyRecord{Summary: admin.VerifySummary{HasPassed: true}}
	if state, _ := applyCommand(t, machine, Command{ID: "1", RecordVerify: record}); !state.IsVerified() {
		t.Fatal("the verify was not recorded")
	}
	_, _ = applyCommand(t, machine, Command{ID: "2", StartGeneration: true})
	if state, err := applyCommand(t, machine, Command{ID: "3", RecordVerify: record}); state.IsVerified() || !failure.Is(err, failure.Refused) {
		t.Fatalf("the old verify counts, with error %v", err)
	}
}

func TestStateSurvivesRestartAndSnapshotButNotCorruption(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	machine := openMachine(t, first)
	_, _ = applyCommand(t, machine, Command{ID: "1", SetStarted: new(true), Event: NewEvent("operator", "start", "<&>")})
	machine.RequestFlush()
	var transfer bytes.Buffer
	source, err := machine.OpenSnapshot()
	if err != nil || machine.Close() != nil {
		t.Fatal(err)
	}
	_, _ = source.WriteTo(&transfer)
	if err := openMachine(t, second).Restore(&transfer, source.Index()); err != nil {
		t.Fatal(err)
	}
	for _, directory := range []string{first, second} {
		reopened := openMachine(t, directory)
		if current, _ := reopened.getImage(); !current.State.IsStarted || len(current.Events) != 1 || reopened.DurableIndex() != 1 {
			t.Fatalf("the reopened image is %+v", current)
		}
	}
	path := filepath.Join(first, "state.json")
	data, _ := os.ReadFile(path)
	_ = os.WriteFile(path, bytes.Replace(data, []byte(`"revision":1`), []byte(`"revision":7`), 1), 0o600)
	if _, err := OpenStateMachine(first, nil); !failure.Is(err, failure.Corrupt) {
		t.Fatalf("opening a changed file returned %v", err)
	}
}
