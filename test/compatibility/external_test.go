package compatibility

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/pgroute"
)

// PostgreSQL's and OpenSearch's files depend on the server's version, so the earlier release writes them in each run.
func TestSplitContinuesOnReleasedPostgreSQLAndOpenSearch(t *testing.T) {
	forEachRelease(t, func(t *testing.T, version clusterversion.Version) {
		for name, movedShardCount := range map[string]int{"before cutover": 0, "after partial cutover": 2, "after cutover": 4} {
			// A partial cutover has both kinds of write side, and each case takes half a minute.
			if version > clusterversion.V3 && movedShardCount != 2 {
				continue
			}
			t.Run(name, func(t *testing.T) {
				testExternalSplitContinues(t, startRelease(t, version, true), version, movedShardCount)
			})
		}
	})
}

// The earlier release has a slot for each shard of a database.
func TestSlotsOfReleasedShardSchemasBecomeOne(t *testing.T) {
	s := startReleaseWithLayout(t, clusterversion.V3, true, false)
	testExternalSplitContinues(t, s, clusterversion.V3, 2)
	const query = "SELECT count(*) FROM pg_replication_slots WHERE NOT temporary"
	var slotCount int
	requireNoError(s.connectSQL(s.cluster.Config.PostgreSQL.Shards[0]).QueryRow(s.ctx, query).Scan(&slotCount))
	if slotCount != 1 {
		t.Errorf("the shards' server has %d slots, expected 1", slotCount)
	}
}

func testExternalSplitContinues(t *testing.T, s *releasedSession, version clusterversion.Version, movedShardCount int) {
	s.splitTable()
	if movedShardCount > 0 {
		s.runReleased("cutover", "--shards", fmt.Sprint("0-", movedShardCount-1))
	}
	s.changeRows(60, 120, 1)
	s.insertWithReceipts(1020, 1030)
	// While the copy is paused, a sink that needs any row again never becomes complete.
	s.runReleased("pause", "copy")
	s.runReleased("pause", "search")
	s.changeRows(120, 150, 2)
	databases := s.locateAccounts(movedShardCount)
	stopInserts := s.startSQLInserts(databases)
	s.killNodesExcept()
	s.changeRowsInSQL(databases, 300, 340)

	s.startUpgradedNodes()
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "the cluster version rises", operationTimeout, s.hasRaisedVersion)
	requireNoError(s.admin.Resume(s.ctx, "search"))
	s.requireReceipts()
	stopInserts()
	s.requireAllCopies()
	s.completeCycle()
	s.requireAllCopies()
	s.requireNoRecopy()
	if version >= clusterversion.Oldest {
		s.requireReleasedClientWorks()
	}
}

// A gateway needs no other node to reach PostgreSQL, so the databases have to refuse it.
func TestGatewayThatMissesTheUpgradeIsRefused(t *testing.T) {
	forEachRelease(t, func(t *testing.T, version clusterversion.Version) {
		const name = "gateway-1"
		s := startRelease(t, version, true)
		s.splitTable()
		if status, body := s.sendHTTP(name, http.MethodGet, newKey(300), nil); status != http.StatusOK {
			t.Fatalf("before the upgrade, %s answers %d: %s", name, status, body)
		}
		s.killNodesExcept(name)
		s.startUpgradedNodes(name)
		waitUntil(t, "a current gateway serves", operationTimeout, func() bool {
			status, _ := s.sendHTTP("gateway-0", http.MethodGet, newKey(300), nil)
			return status == http.StatusOK
		})
		// The first two releases read with a cached binding, which nothing in the metadata schema expires.
		methods := []string{http.MethodDelete}
		if version >= clusterversion.V3 {
			methods = append(methods, http.MethodGet)
		}
		for _, method := range methods {
			// The old gateway retries until its deadline, and reports only a timeout if that ends during an attempt.
			waitUntil(t, name+" answers "+method+" without a timeout", operationTimeout, func() bool {
				status, body := s.sendHTTP(name, method, newKey(300), nil)
				if status == http.StatusGatewayTimeout && !strings.Contains(body, "release") {
					return false
				}
				if status < 500 || !strings.Contains(body, "release") {
					t.Errorf("%s answers %s with %d, expected an error that names its release: %s", name, method, status, body)
				}
				return true
			})
		}
		s.restartNode(name)
		s.requireAllCopies()
	})
}

func TestConversionOfTheFirstReleaseWaitsForTheTablesLock(t *testing.T) {
	s := startRelease(t, firstVersion, true)
	s.splitTable()
	databases := s.locateAccounts(0)
	holder := s.connectSQL(s.cluster.Config.PostgreSQL.Source)
	must(holder.Exec(s.ctx, "BEGIN; LOCK samples IN ACCESS SHARE MODE"))
	s.killNodesExcept()
	s.startUpgradedNodes()
	waitUntil(t, "the gateway names the lock", operationTimeout, func() bool {
		status, body := s.callNode("gateway-0", http.MethodGet, "/readyz", nil, nil)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "waits for a lock on its table")
	})
	s.changeRowsInSQL(databases, 300, 340)
	requireNoError(holder.Close(s.ctx))
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
	s.requireNoRecopy()
}

func TestStatusShowsThatTriggersCannotBeReplaced(t *testing.T) {
	s := startRelease(t, secondVersion, true)
	s.splitTable()
	s.runReleased("cutover", "--shards", "0")
	holder := s.connectSQL(s.cluster.Config.PostgreSQL.Source)
	must(holder.Exec(s.ctx, "BEGIN; LOCK samples IN ROW EXCLUSIVE MODE"))
	s.killNodesExcept()
	s.startUpgradedNodes()
	requireNoError(s.cluster.Start(s.ctx))
	hasProblem := func(expected bool) func() bool {
		return func() bool {
			status, err := s.admin.GetStatus(s.ctx)
			return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), "release's triggers") == expected
		}
	}
	waitUntil(t, "status shows the error", operationTimeout, hasProblem(true))
	requireNoError(holder.Close(s.ctx))
	waitUntil(t, "the triggers are replaced", operationTimeout, hasProblem(false))
}

func (s *session) killNodesExcept(names ...string) {
	for _, node := range s.cluster.Config.Nodes {
		if !slices.Contains(names, node.Name) {
			requireNoError(s.cluster.KillNodes(node.Name))
		}
	}
}

func (s *session) connectSQL(database config.Database) *pgx.Conn {
	connection := must(pgx.Connect(s.ctx, must(s.cluster.Config.ResolveURL(database))))
	s.Cleanup(func() { _ = connection.Close(context.Background()) })
	must(connection.Exec(s.ctx, "SELECT set_config('search_path', $1, false)", cmp.Or(database.Schema, "public")))
	return connection
}

// locateAccounts returns the database that is the write side of each account, after a cutover of the first shards.
func (s *session) locateAccounts(movedShardCount int) (databases []config.Database) {
	settings := s.cluster.Config.PostgreSQL
	for account := range int64(accountCount) {
		database := settings.Source
		if shard := pgroute.ComputeShard(fmt.Sprint(account), s.cluster.Config.Shards); shard < movedShardCount {
			database = settings.Shards[shard]
		}
		databases = append(databases, database)
	}
	return databases
}

// application sends plain SQL to the write sides, on sessions that outlast the upgrade.
type application struct {
	session     *session
	databases   []config.Database
	connections map[config.Database]*pgx.Conn
}

func (s *session) connectApplication(databases []config.Database) *application {
	a := &application{session: s, databases: databases, connections: map[config.Database]*pgx.Conn{}}
	for _, database := range databases {
		if a.connections[database] == nil {
			a.connections[database] = s.connectSQL(database)
		}
	}
	return a
}

// changeRow runs statement, whose parameters are the account and the id of one row.
func (a *application) changeRow(statement string, id int64) error {
	account := id % accountCount
	ctx, connection := a.session.ctx, a.connections[a.databases[account]]
	result, err := connection.Exec(ctx, statement, account, id)
	// Every release documents this repeat.
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused && refusal.Code == pgroute.CodeUnrouted {
		batch := &pgx.Batch{}
		metadata := pgroute.GetMetadataSchema(cmp.Or(a.databases[account].Schema, "public"), "samples")
		batch.Queue("SELECT "+metadata+".check_key($1)", fmt.Sprint(account))
		batch.Queue(statement, account, id).Exec(func(tag pgconn.CommandTag) error {
			result = tag
			return nil
		})
		err = connection.SendBatch(ctx, batch).Close()
	}
	if err == nil && result.RowsAffected() != 1 {
		return errors.New("the statement returned " + result.String())
	}
	return err
}

// changeRowsInSQL updates and deletes half of the rows each, as an application that does not use the row API.
func (s *session) changeRowsInSQL(databases []config.Database, start, end int64) {
	a := s.connectApplication(databases)
	for id := start; id < end; id++ {
		statement := "UPDATE samples SET label = 'plain' WHERE account = $1 AND id = $2"
		if s.expected.Rows[id]["label"] = json.RawMessage(`"plain"`); id%2 == 0 {
			statement = "DELETE FROM samples WHERE account = $1 AND id = $2"
			delete(s.expected.Rows, id)
		}
		requireNoError(a.changeRow(statement, id))
	}
}

// startSQLInserts inserts rows until stop, which adds them to the model. Every statement must succeed.
func (s *session) startSQLInserts(databases []config.Database) (stop func()) {
	a, inserted := s.connectApplication(databases), newModel()
	var isStopping atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for id := int64(firstLoadID); !isStopping.Load(); id++ {
			if err := a.changeRow("INSERT INTO samples (account, id) VALUES ($1, $2)", id); err != nil {
				s.Errorf("the application's insert of row %d: %v", id, err)
				return
			}
			inserted.Rows[id] = encodeColumns(newKey(id))
			time.Sleep(5 * time.Millisecond)
		}
	})
	stop = func() {
		isStopping.Store(true)
		worker.Wait()
		maps.Copy(s.expected.Rows, inserted.Rows)
	}
	s.Cleanup(stop)
	return stop
}
