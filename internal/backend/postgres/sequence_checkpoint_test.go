package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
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
