package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// recoverySession is a verified split whose rows each name, in their status, the round that wrote them.
type recoverySession struct {
	*session
	rowCount int
}

func startRecoverySession(t *testing.T) *recoverySession {
	s := &recoverySession{session: startSession(t, localcluster.Options{
		GenerateOptions: config.GenerateOptions{Shards: 2}, NodeCounts: map[config.Role]int{config.RoleShard: 3},
	})}
	s.insertRound("first", 50)
	for _, commandLine := range []string{"start", "wait --until copied", "verify"} {
		s.run(0, "", commandLine)
	}
	return s
}

func (s *recoverySession) require(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *recoverySession) insertRound(round string, rowCount int) {
	s.Helper()
	text := "shipment_id,account_id,status\n"
	for range rowCount {
		s.rowCount++
		text += fmt.Sprintf("%d,%[1]d,%s\n", s.rowCount, round)
	}
	path := filepath.Join(s.TempDir(), "rows.csv")
	s.require(os.WriteFile(path, []byte(text), 0o600))
	s.run(0, "", "import "+path)
}

func (s *recoverySession) listNodeNames(role config.Role) (names []string) {
	for _, node := range s.cluster.Config.ListNodes(role) {
		names = append(names, node.Name)
	}
	return names
}

// recoverAfter runs steps while the last node of role is down, erases the other nodes, and recovers groups from it.
func (s *recoverySession) recoverAfter(role config.Role, groups []string, steps func()) {
	s.Helper()
	names := s.listNodeNames(role)
	survivor, others := names[len(names)-1], names[:len(names)-1]
	// A verify reads every replica, so the survivor has every row after it.
	s.run(0, "", "verify")
	s.require(s.cluster.KillNodes(survivor))
	steps()
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.require(s.cluster.KillNodes(others...))
	for _, name := range others {
		s.require(os.RemoveAll(s.cluster.FindNode(name).DataDirectory))
	}
	s.startNamedNodes(survivor)
	for _, group := range groups {
		s.run(0, "continues from node "+survivor, "cluster recover "+group+" --accept-data-loss")
	}
	s.require(s.cluster.Start(s.Context()))
}

// editDisks kills the nodes of roles, calls edit with each data directory, and starts them.
func (s *recoverySession) editDisks(edit func(directory string) error, roles ...config.Role) {
	s.Helper()
	var names []string
	for _, role := range roles {
		names = append(names, s.listNodeNames(role)...)
	}
	s.require(s.cluster.KillNodes(names...))
	for _, name := range names {
		s.require(edit(s.cluster.FindNode(name).DataDirectory))
	}
	s.require(s.cluster.Start(s.Context()))
}

func backUpDisk(directory string) error { return os.CopyFS(directory+".backup", os.DirFS(directory)) }

func restoreDisk(directory string) error {
	return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(directory+".backup")))
}

// requireRounds checks that the last verify is void, and that every copy comes to hold exactly rowCounts.
func (s *recoverySession) requireRounds(rowCounts map[string]int) {
	s.Helper()
	s.waitUntil("the last verify is void", func() bool { return s.getStatus().LastVerify == nil })
	s.requireRows(rowCounts)
}

func (s *recoverySession) requireRows(rowCounts map[string]int) {
	s.Helper()
	s.run(0, "", "verify")
	s.run(0, "", "wait --until caught-up --timeout 60s")
	for _, from := range []string{"total", "shards", "search"} {
		rows, expectedCount := s.run(0, "", "export --from "+from), 0
		for round, rowCount := range rowCounts {
			if expectedCount += rowCount; strings.Count(rows, `"`+round+`"`) != rowCount {
				s.Errorf("%s has %d rows of round %s, expected %d", from, strings.Count(rows, `"`+round+`"`), round, rowCount)
			}
		}
		if count := strings.Count(rows, "\n"); count != expectedCount {
			s.Fatalf("%s has %d rows, expected %d", from, count, expectedCount)
		}
	}
}

func (s *recoverySession) requireWriteSide(connection *client.Client, expected client.Copy) {
	s.Helper()
	for account := range 8 {
		if location := must(connection.Locate(s.Context(), account)); location.WriteSide != expected {
			s.Fatalf("the write side of shard %d is %v, expected %v", location.Shard, location.WriteSide, expected)
		}
	}
}

func TestRecoveredTotalTableLosesOnlyTheAnnouncedWrites(t *testing.T) {
	s := startRecoverySession(t)
	s.recoverAfter(config.RoleSource, []string{"total"}, func() { s.insertRound("lost", 700) })
	s.insertRound("second", 1000)
	s.requireRows(map[string]int{"first": 50, "second": 1000})

	// The survivor of the second recovery has missed a cutover.
	staleClient := s.connect(s.cluster.Config)
	s.recoverAfter(config.RoleSource, []string{"total"}, func() {
		s.run(0, "", "cutover")
		s.insertRound("third", 30)
	})
	s.requireWriteSide(staleClient, client.Shards)
	s.requireRounds(map[string]int{"first": 50, "second": 1000, "third": 30})
	s.run(0, "", "rollback")
}

func TestRecoveredShardThatMissedAHandoffIsNoSecondWriteSide(t *testing.T) {
	s := startRecoverySession(t)
	s.run(0, "", "cutover")
	staleClient := s.connect(s.cluster.Config)
	s.requireWriteSide(staleClient, client.Shards)
	// shard/1 continues without a command, once the erased nodes are back.
	s.recoverAfter(config.RoleShard, []string{"shard/0"}, func() {
		s.insertRound("second", 30)
		s.run(0, "", "rollback")
	})
	s.requireWriteSide(staleClient, client.Total)
	s.requireRounds(map[string]int{"first": 50, "second": 30})

	// The survivor has missed the cutover, so the total table has the newer rows and takes the shards back.
	s.recoverAfter(config.RoleShard, []string{"shard/0", "shard/1"}, func() {
		s.run(0, "", "cutover")
		s.insertRound("third", 30)
	})
	s.requireWriteSide(staleClient, client.Total)
	s.requireRounds(map[string]int{"first": 50, "second": 30, "third": 30})
	s.run(0, "", "cutover")
}

func TestRecoveredIndexAndControllerVoidTheVerify(t *testing.T) {
	s := startRecoverySession(t)
	s.recoverAfter(config.RoleSearch, []string{"search/0"}, func() { s.insertRound("second", 30) })
	s.requireRounds(map[string]int{"first": 50, "second": 30})

	s.recoverAfter(config.RoleController, []string{"controller"}, func() {
		for limit := range 10 {
			s.run(0, "", fmt.Sprint("throttle --rows-per-second ", 1000+limit))
		}
		s.run(0, "", "rebuild search")
		s.run(0, "", "wait --until copied")
	})
	s.run(1, "verify", "cutover")
	// The nodes have seen later revisions than the survivor's, and must still follow it.
	s.run(0, "", "pause search")
	s.run(1, "is paused", "verify")
	s.run(0, "", "resume search")
	s.insertRound("third", 30)
	s.requireRounds(map[string]int{"first": 50, "second": 30, "third": 30})
	s.run(0, "", "cutover")
}

func TestGroupsThatAreRestoredFromOldCopiesReuseNoVersion(t *testing.T) {
	s := startRecoverySession(t)
	s.editDisks(backUpDisk, config.RoleSource, config.RoleShard)
	s.insertRound("lost", 30)
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.run(0, "", "cutover --dry-run") // A restart that loses nothing keeps the verify, and needs no repair.

	var versions []client.Version
	connection := s.connect(s.cluster.Config)
	for range 2 {
		s.editDisks(restoreDisk, config.RoleSource)
		row := client.Row{"shipment_id": 0, "account_id": 0, "status": "restored"}
		version := must(connection.Insert(s.Context(), row)).Version
		if versions = append(versions, version); slices.Index(versions, version) != len(versions)-1 {
			t.Fatalf("version %v was issued twice", version)
		}
		s.requireRounds(map[string]int{"first": 50, "restored": 1})
	}

	// Only the index remembers this cutover.
	s.run(0, "", "cutover")
	s.insertRound("lost", 30)
	s.run(0, "", "wait --until caught-up --timeout 60s")
	s.editDisks(restoreDisk, config.RoleSource, config.RoleShard)
	s.insertRound("last", 30)
	s.requireRounds(map[string]int{"first": 50, "last": 30})

	// An empty total table is not the reference for a repair.
	s.editDisks(os.RemoveAll, config.RoleSource)
	s.requireWriteSide(connection, client.Shards)
	s.requireRounds(map[string]int{"first": 50, "last": 30})
}
