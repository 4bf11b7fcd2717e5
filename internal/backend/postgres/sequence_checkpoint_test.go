package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// checkValuesAreReissued lets a write side issue 3/4 of each sequence's values, restores it from before that, and
// reports whether a sequence would issue one of them again.
func checkValuesAreReissued(t *testing.T, restoresShards, losesHandoff, savesCheckpoints bool) bool {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, sequencesSetup).openStores(s.shardServer, "orders", "account_id")
	server, pool, store := s.shardServer, s.shards[0], s.stores[1]
	if s.start(); !restoresShards {
		server, pool, store = s.sourceServer, s.source, s.total
		s.handOff(true)
	}
	requireNoError(t, postgres.SaveSequenceCheckpoints(s.ctx, store))
	if losesHandoff {
		s.createStandby(server)
		s.handOff(restoresShards)
	} else {
		s.handOff(restoresShards)
		s.createStandby(server)
		s.insertOrders(pool)
		s.waitUntilShardsEqualSource()
	}
	issued := s.queryText(pool, `SELECT jsonb_object_agg(sequencename, setval(sequencename::text, max_value - (max_value - min_value) / 4))
		FROM pg_sequences WHERE schemaname = 'public'`)
	if savesCheckpoints {
		requireNoError(t, postgres.SaveSequenceCheckpoints(s.ctx, store))
	}
	s.failOver(server)
	s.waitUntil(func() error {
		const isConfirmed = "SELECT FROM %[1]s.ownership HAVING bool_and(confirmed_incarnation = %[1]s.get_incarnation())"
		return pool.QueryRow(s.ctx, fmt.Sprintf(isConfirmed, s.getMetadata())).Scan()
	})
	return s.queryText(pool, "SELECT bool_or(coalesce(last_value, 0) < ('"+issued+"'::jsonb -> sequencename)::int8) "+
		"FROM pg_sequences WHERE schemaname = 'public'") == "true"
}

func TestRestoredSequencesPassTheirCheckpoints(t *testing.T) {
	t.Parallel()
	for _, restoresShards := range []bool{false, true} {
		t.Run(fmt.Sprint("restoresShards=", restoresShards), func(t *testing.T) {
			if checkValuesAreReissued(t, restoresShards, true, true) {
				t.Fatal("a sequence is below a value that it had issued before its checkpoint")
			}
		})
	}
}

func TestSequencesPassTheirCheckpointsAfterLostCommits(t *testing.T) {
	if checkValuesAreReissued(t, true, false, true) {
		t.Fatal("a sequence is below a value that it had issued before its checkpoint")
	}
}

// Expected to fail: see journal/bugs/sequence-reissued-after-restore.md. The test passes while values are issued again.
func TestKnownBugValuesBeyondTheCheckpointAndMarginAreReissued(t *testing.T) {
	if !checkValuesAreReissued(t, true, true, false) {
		t.Fatal("every sequence is above its issued values: make this a regular test, and remove the known issue")
	}
}

// storeRecords stands in for the controller.
type storeRecords struct {
	mutex   sync.Mutex
	records map[string]lifecycle.StoreRecord
}

func (r *storeRecords) RaiseStore(_ context.Context, name string, record lifecycle.StoreRecord) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records[name] = r.records[name].Merge(record)
	return nil
}

func (r *storeRecords) ReadStores(context.Context) (map[string]lifecycle.StoreRecord, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.records), nil
}

// The streams are stopped and the transactions roll back, so no other table has a trace of the values.
func TestBigintSequenceIssuesNoValueTwiceAfterRestoresOfOneBackup(t *testing.T) {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, sequencesSetup).openStores(s.shardServer, "orders", "account_id")
	record := &epochRecord{epochs: map[int]uint32{}}
	s.total.SetEpochRecord(record)
	s.total.SetStoreRecords(&storeRecords{records: map[string]lifecycle.StoreRecord{}})
	s.start().handOff(true)
	s.stopStreams()
	s.createBackup(s.shardServer)
	backup := s.shardServer.Directory + ".old"
	s.runCommand("mv", backup, backup+".kept")
	var highest int64
	for round := range 4 {
		var first int64
		s.waitUntil(func() error {
			if _, err := s.stores[1].GetState(s.ctx); err != nil {
				return err
			}
			query := fmt.Sprintf("SELECT nextval('orders_id_seq') WHERE %s.check_key('%d')", s.getMetadata(), findShardKey(0, 0))
			return s.shards[0].QueryRow(s.ctx, query).Scan(&first)
		})
		if first <= highest {
			t.Fatalf("after %d restores the sequence is at %d, and had issued the values through %d", round, first, highest)
		}
		highest = first + 1e9
		s.exec(s.shards[0], fmt.Sprintf("SELECT setval('orders_id_seq', %d)", highest))
		if round == 2 {
			requireNoError(t, s.sourceServer.stop(syscall.SIGQUIT))
		}
		s.runCommand("cp", "-a", backup+".kept", backup)
		s.startOldCopy(s.shardServer)
	}
}

func TestRestartKeepsASequenceWithinItsPartition(t *testing.T) {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, `CREATE TABLE orders (id bigserial PRIMARY KEY, account_id int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (1000000);
		CREATE TABLE orders_high PARTITION OF orders FOR VALUES FROM (4503599627370496) TO (MAXVALUE)`).
		openStores(s.shardServer, "orders", "account_id")
	s.start().handOff(true)
	s.handOff(false)
	requireNoError(t, errors.Join(s.sourceServer.stop(syscall.SIGINT), s.sourceServer.start()))
	s.waitForSQLState(s.source, "INSERT INTO orders (account_id) VALUES (1)", "")
}
