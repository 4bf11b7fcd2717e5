package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/admin"
	"github.com/tablesplit/tablesplit/internal/config"
	"github.com/tablesplit/tablesplit/internal/schema"
)

// loadCount gives each load its own keys.
var loadCount atomic.Int64

// startCheckedLoad writes, deletes and reads back rows through a client that keeps its first schema. The returned
// function stops it, and fails the test unless every request succeeded and each copy has exactly the acknowledged rows.
func (s *session) startCheckedLoad() (stopAndCheck func()) {
	const writerCount, keyCount = 4, 50
	firstID := 1000 * int(loadCount.Add(1))
	connection, stop, ledger := s.connect(s.cluster.Config), make(chan struct{}), map[int]string{}
	var mutex sync.Mutex
	var writers errgroup.Group
	changeRow := func(id int, status string) (err error) {
		key, row := client.Row{"shipment_id": id, "account_id": id}, client.Row{"status": status}
		maps.Copy(row, key)
		mutex.Lock()
		_, exists := ledger[id]
		deletes := exists && rand.IntN(4) == 0
		if ledger[id] = status; deletes {
			delete(ledger, id)
		}
		mutex.Unlock()
		switch {
		case deletes:
			_, err = connection.Delete(s.Context(), key)
			return err
		case exists:
			_, err = connection.Update(s.Context(), row)
		default:
			_, err = connection.Insert(s.Context(), row)
		}
		if stored, readErr := connection.Get(s.Context(), key); stored.Row["status"] != status {
			return errors.Join(err, readErr, fmt.Errorf("row %d is %v, expected status %s", id, stored.Row, status))
		}
		return err
	}
	for writer := range writerCount {
		writers.Go(func() error {
			for count := 0; ; count++ {
				if err := changeRow(firstID+writer*keyCount+rand.IntN(keyCount), fmt.Sprint(count)); err != nil {
					return err
				}
				select {
				case <-stop:
					return nil
				case <-time.After(5 * time.Millisecond):
				}
			}
		})
	}
	return func() {
		s.Helper()
		close(stop)
		s.requireNoError(writers.Wait())
		s.runCommands("wait --until caught-up", "verify")
		for _, from := range []string{"total", "shards", "search"} {
			actual := map[int]string{}
			for line := range strings.Lines(s.run(0, "", "export --from "+from)) {
				var row struct {
					ID     int `json:"shipment_id"`
					Status string
				}
				if s.requireNoError(json.Unmarshal([]byte(line), &row)); row.ID >= firstID {
					actual[row.ID] = row.Status
				}
			}
			if !maps.Equal(actual, ledger) {
				s.Errorf("%s has %v, expected %v", from, actual, ledger)
			}
		}
	}
}

// interruption is a fault of the coordinator in one of the two steps of a migration or a finish.
type interruption struct{ isKill, isAfterDecision bool }

var interruptions = map[string]interruption{
	"kill before the decision": {true, false}, "pause before the decision": {false, false},
	"kill after the decision": {true, true}, "pause after the decision": {false, true},
}

func (s *session) signalNodes(signal syscall.Signal, names ...string) {
	for _, name := range names {
		s.requireNoError(s.cluster.SignalNode(name, signal))
	}
}

// interruptCommand abandons a command and interrupts its coordinator, which comes back after the command is complete.
// The paused blockers keep the command in its second step.
func (s *session) interruptCommand(fault interruption, commandLine string, blockers []string, isDecided func() bool) {
	const coordinator = "splitter-1" // The command line asks splitter-0 first.
	s.runCommands("cluster drain splitter-0", "cluster drain --cancel splitter-0")
	if fault.isAfterDecision {
		s.signalNodes(syscall.SIGSTOP, blockers...)
		s.abandonCommand(commandLine)
		s.waitUntil("the command is decided", isDecided)
		s.interruptCoordinator(coordinator, fault.isKill, func() { s.signalNodes(syscall.SIGCONT, blockers...) })
	} else {
		s.interruptCoordinator(coordinator, fault.isKill, func() { s.abandonCommand(commandLine) })
	}
}

// interruptCoordinator pauses or kills the coordinator, calls unblock, and brings it back once no command is left.
func (s *session) interruptCoordinator(coordinator string, isKill bool, unblock func()) {
	s.signalNodes(syscall.SIGSTOP, coordinator)
	if unblock(); isKill {
		s.requireNoError(s.cluster.KillNodes(coordinator))
	}
	if s.runCommands("wait --until caught-up"); !isKill {
		s.signalNodes(syscall.SIGCONT, coordinator)
	}
	s.requireNoError(s.cluster.Start(s.Context()))
}

func (s *session) hasColumn(name string) bool {
	return strings.Contains(s.callGateway(http.MethodGet, "/v1/schema", ""), `"`+name+`"`)
}

func TestInterruptedMigrationCompletesUnderLoad(t *testing.T) {
	s, definition := startSmallSession(t, 2, false), schema.DefaultDefinition()
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("import "+s.writeRows(100), "start", "wait --until caught-up", "verify", "cutover --shards 0")
	for _, fault := range interruptions {
		name := fmt.Sprint("added", len(definition.Columns))
		definition.Columns = append(definition.Columns, schema.Column{
			Name: name, Type: schema.Int64, Default: new("3"), Search: []schema.SearchMode{schema.SearchEquality},
		})
		s.interruptCommand(fault, "migrate "+s.writeSchema(definition), []string{"search-0", "search-1"},
			func() bool { return s.hasColumn(name) })
		s.callGateway(http.MethodPatch, "/v1/rows/1/1", `{"`+name+`": 9}`)
		s.runCommands("wait --until caught-up")
		s.assertResponse(http.MethodPost, "/v1/search", `{"filter": {"`+name+`": 9}}`, `"total":1,`)
	}
	s.runCommands("rollback")
	stopAndCheck()
}

func TestInterruptedFinishCompletesUnderLoad(t *testing.T) {
	for name, fault := range interruptions {
		t.Run(name, func(t *testing.T) { startSmallSession(t, 2, false).interruptFinish(fault, "shard-0", "shard-1") })
	}
}

func (s *session) interruptFinish(fault interruption, blockers ...string) {
	stopAndCheck := s.startCheckedLoad()
	s.runCommands("start", "wait --until caught-up", "verify", "cutover")
	s.interruptCommand(fault, "finish --yes", blockers, func() bool {
		return strings.Contains(s.run(1, "", "rollback --dry-run --json"), "is finished")
	})
	s.run(1, "the split is finished", "rollback")
	if phase := s.getStatus().Phase; phase != admin.PhaseFinished {
		s.Errorf("the phase is %s, expected finished", phase)
	}
	stopAndCheck()
}

func TestFinishedShardsRestartWithoutTheSource(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until caught-up", "verify", "cutover --shards 0")
	s.run(1, "still the write side of shard 1", "finish --yes")
	s.run(2, "--yes", "finish")
	s.runCommands("cutover", "finish --yes", "finish --yes")
	s.run(1, "the split is finished", "abort")
	connection := s.connect(s.cluster.Config)
	s.requireNoError(s.cluster.Stop(t.Context()))
	for _, node := range s.cluster.Config.ListNodes(config.RoleShard) {
		s.requireNoError(s.cluster.StartNode(node.Name))
	}
	for id := range 10 {
		must(connection.Update(t.Context(), client.Row{"shipment_id": id, "account_id": id, "status": "held"}))
	}
}
