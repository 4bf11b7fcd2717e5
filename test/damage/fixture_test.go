package damage

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	copiedRowCount = 300
	statusCount    = 5
)

// model is computed from the requests, and never read from a store.
type model struct {
	// rows has every id that was written, with nil for a deleted row.
	rows map[int64]client.Row
	// receipts has the result of the insert of each id that had an idempotency key.
	receipts map[int64]client.Version
}

func newKey(id int64) client.Row { return client.Row{"shipment_id": id, "account_id": id % 13} }

// newRow returns a row whose details are often long enough for a Pebble blob file.
func newRow(id int64, revision int) client.Row {
	row := newKey(id)
	row["status"] = fmt.Sprint("status", (int(id)+revision)%statusCount)
	row["description"] = fmt.Sprint("row", id, " revision", revision)
	row["details"] = strings.Repeat(fmt.Sprint(id, revision), 1+int(id%3)*50)
	return row
}

// changeRows replaces half and deletes half of the copied rows from start up to end, and inserts two rows.
func (s *session) changeRows(start, end int64, revision int) {
	for id := start; id < end; id++ {
		var err error
		if s.expected.rows[id] = nil; id%2 == 0 {
			s.expected.rows[id] = newRow(id, revision)
			_, err = s.table.Update(s.ctx, newRow(id, revision))
		} else {
			_, err = s.table.Delete(s.ctx, newKey(id))
		}
		requireNoError(s.T, err)
	}
	for id := copiedRowCount + start; id < copiedRowCount+start+2; id++ {
		s.expected.rows[id], s.expected.receipts[id] = newRow(id, 0), s.insertOnce(id)
	}
	requireNoError(s.T, s.admin.Wait(s.ctx, admin.UntilCaughtUp))
}

// insertOnce fails if it is repeated and the store has lost the receipt.
func (s *session) insertOnce(id int64) client.Version {
	result, err := s.table.Insert(s.ctx, newRow(id, 0), client.IdempotencyKey(fmt.Sprint("insert-", id)))
	requireNoError(s.T, err)
	return result.Version
}

// fixture is a stopped cluster in which the total table owns one shard, and the other is cut over.
type fixture struct {
	cluster  *localcluster.Cluster
	routes   routing.Routes
	expected model
	// backups is copies of all data directories, oldest first. The last is current.
	backups []string
}

func createFixture(t *testing.T) *fixture {
	f := &fixture{cluster: createCluster(t), expected: model{map[int64]client.Row{}, map[int64]client.Version{}}}
	s := newSession(t, f.cluster, &f.expected)
	for _, runStage := range []func(){s.loadRows, s.copyAndCutOver, s.collectTombstones} {
		s.startCluster()
		runStage()
		requireNoError(t, f.cluster.Stop(s.ctx))
		f.addBackup(t)
	}
	// The last changes are only in the Raft logs, which keep them, and a chunk's attachment, for a stopped node.
	s.startCluster()
	s.terminateNode(nodeNames[2])
	requireNoError(t, s.admin.Rebuild(s.ctx, "shard/1"))
	requireNoError(t, s.admin.Wait(s.ctx, admin.UntilCopied))
	s.changeRows(80, 100, 3)
	requireNoError(t, f.cluster.KillNodes(nodeNames[:2]...))
	f.addBackup(t)
	f.routes = *s.admin.Router().Routes()
	return f
}

func (f *fixture) addBackup(t *testing.T) {
	f.backups = append(f.backups, t.TempDir())
	replaceDirectory(t, f.backups[len(f.backups)-1], f.cluster.Config.ResolvePath("data"))
}

func (s *session) loadRows() {
	for id := range int64(copiedRowCount) {
		s.expected.rows[id] = newRow(id, 0)
	}
	requireNoError(s.T, s.table.PutBatch(s.ctx, slices.Collect(maps.Values(s.expected.rows))))
}

func (s *session) copyAndCutOver() {
	requireNoError(s.T, s.admin.Start(s.ctx))
	requireNoError(s.T, s.admin.Wait(s.ctx, admin.UntilCopied))
	s.requireVerify()
	// On a slow machine a cutover gives up, to be repeated. It only prepares the files here.
	waitUntil(s.T, "the cutover succeeds", func() bool {
		_, err := s.admin.Cutover(s.ctx, admin.HandoffRequest{Shards: []int{0}})
		return err == nil
	})
	s.changeRows(0, 40, 1)
}

// collectTombstones deletes base rows, which an old copy of the base layer brings back.
func (s *session) collectTombstones() {
	s.changeRows(40, 80, 2)
	waitUntil(s.T, "every tombstone is collected", func() bool {
		status, err := s.admin.GetStatus(s.ctx)
		return err == nil && !slices.ContainsFunc(status.Sinks, func(sink admin.SinkStatus) bool {
			return sink.Statistics.TombstoneCount > 0
		})
	})
}

// restoreData returns a session whose nodes are stopped, and have the current backup.
func (f *fixture) restoreData(t *testing.T) *session {
	replaceDirectory(t, f.cluster.Config.ResolvePath("data"), f.backups[len(f.backups)-1])
	requireNoError(t, os.RemoveAll(f.cluster.GetLogDirectory()))
	return newSession(t, f.cluster, &model{maps.Clone(f.expected.rows), maps.Clone(f.expected.receipts)})
}
