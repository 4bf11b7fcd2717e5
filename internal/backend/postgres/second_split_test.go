package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/prepare"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// installInEpoch installs the stores for a split that follows one whose index has reached epoch.
func (s *split) installInEpoch(epoch uint32) {
	s.Helper()
	index := change.NewState(change.NoLog, []int{0, 1})
	for i := range index.Shards {
		index.Shards[i].Epoch = epoch
	}
	for _, store := range s.stores {
		s.waitUntil(func() error { return store.Prepare(s.ctx, []*change.State{index}) })
	}
}

func TestRestoredSourceStaysTheWriteSideOfASecondSplit(t *testing.T) {
	t.Parallel()
	for name, beforeBackup := range map[string]func(*twoServerSplit){
		"no metadata": func(*twoServerSplit) {},
		"metadata of the row API": func(s *twoServerSplit) {
			s.waitUntil(func() error { _, err := s.putNote(s.ctx, 3, "row API"); return err })
		},
		"first split before its cutover": func(s *twoServerSplit) { s.start().stopStreams() },
		"first split after its cutover": func(s *twoServerSplit) {
			s.start().handOff(true)
			s.stopStreams()
		},
		"first split after its rollback": func(s *twoServerSplit) {
			s.start().handOff(true)
			s.handOff(false)
			s.stopStreams()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &twoServerSplit{sourceServer: newPrivateServer(t)}
			s.split = newSource(t, s.sourceServer, shipmentsSetup).openStores(requireServer(t, getSharedServer), "shipments", "account_id")
			beforeBackup(s)
			s.createBackup(s.sourceServer)
			if s.stopStreams != nil {
				s.startStreams()
				s.handOff(false)
				s.abort()
			}
			s.exec(s.source, "INSERT INTO shipments VALUES (1001, $1, 'copied')", findShardKey(0, 0))
			s.installInEpoch(3)
			s.start().assertConverged()
			s.stopStreams()
			for _, store := range s.stores {
				store.Close()
			}

			s.startOldCopy(s.sourceServer)
			s.replaceStores().startStreams()
			// A source from the cutover answers as a sink until it is confirmed.
			s.waitUntil(func() error { _, err := s.source.Exec(s.ctx, buildRowUpdate(1, "after restore")); return err })
			s.waitForQuery(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname = '"+s.getMetadata()+"'", "1")
			s.waitForQuery(s.source, "SELECT min(epoch) > 1 FROM "+s.getMetadata()+".ownership", "true")
			s.split.assertConverged()
			s.assertQuery(s.source, "SELECT string_agg(epoch::text, ' ') FROM "+s.getMetadata()+".ownership", "3 3")
			s.waitForNote(s.source, 1, "after restore")
			s.assertQuery(s.shards[0], "SELECT (content::shipments).note FROM "+s.getMetadata()+
				".lost_write WHERE key->>'shipment_id' = '1001'", "copied")
		})
	}
}

func TestSecondSplitGetsTheCutoverRulesOnlyAtItsCutover(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup)
	s.installInEpoch(3)
	s.start()
	const hasRules = "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'tablesplit_same_shard_key')"
	s.alterTables(s.cluster, "ALTER TABLE payments ADD note text")
	s.assertQuery(s.source, hasRules, "false")
	s.moveShards(true)
	s.assertQuery(s.source, hasRules, "true")
}

func TestFillTriggerOfAnotherShardKeyIsNoProof(t *testing.T) {
	s := newOrderSplit(t, `CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL);
		CREATE TABLE items (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, depot_id int NOT NULL);
		INSERT INTO orders VALUES (1, 1); INSERT INTO items VALUES (1, 1, 99)`, "items:account_id")
	s.addShardKeys()

	_, err := s.openGroup("items:owner_id").cluster.AddShardKeys(s.ctx, prepare.Options{ReportProgress: func(prepare.Progress) {}})
	s.assertErrorContains(err, `DROP FUNCTION "public"."tablesplit_fill_items"`)

	s.assertErrorContains(s.openGroup("items:depot_id").cluster.CheckStart(s.ctx), "joins rows with different shard keys")
	s.start().assertErrorContains(s.total.PrepareCutover(s.ctx, handoff.Request{ToShards: true, RelaxConstraints: true}),
		"joins rows with different shard keys")
	s.assertQuery(s.source, "SELECT depot_id FROM items", "99")
}

func TestTableIsInOneGroupAtATime(t *testing.T) {
	s := newOrderSplit(t, storeSetup+"CREATE TABLE invoices (id int PRIMARY KEY)", storeGroup).install()
	openOther := func(table string, references ...string) *postgres.Cluster {
		definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", table, "id")
		requireNoError(t, err)
		otherSchema, err := schema.New(definition)
		requireNoError(t, err)
		settings := &config.Config{Shards: shardCount, Schema: definition, PostgreSQL: config.NewPostgreSQL(
			config.Database{URL: s.sourceURL}, []string{requireServer(t, getSharedServer).createDatabase(t)}, shardCount)}
		settings.PostgreSQL.ReferenceTables = references
		cluster, err := postgres.OpenCluster(settings, otherSchema, nil, nil)
		requireNoError(t, err)
		t.Cleanup(func() { _ = cluster.Close() })
		return cluster
	}
	requireNoError(t, openOther("invoices").CheckStart(s.ctx))
	sharing := openOther("invoices", "products")
	for table, other := range map[string]*postgres.Cluster{
		"accounts": openOther("accounts"), "payments_1": openOther("payments_1"), "products": sharing,
	} {
		expected := fmt.Sprintf(`"%s" is also in the group of another cluster`, table)
		s.assertErrorContains(other.CheckStart(s.ctx), expected)
		if other.Total.Prepare(s.ctx, nil) == nil {
			t.Fatalf("the cluster with table %s was installed, expected an error", table)
		}
	}
	s.abortStores(s.stores...)
	requireNoError(t, sharing.CheckStart(s.ctx))
}

func TestAbortKeepsTheSavedWrites(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup).install()
	tables := map[database]string{s.source: s.getMetadata(), s.shards[0]: s.getShardMetadata(s.shards[0])}
	for target, metadata := range tables {
		s.exec(target, "INSERT INTO "+metadata+".lost_write (operation, key, content) VALUES ('put', '{}', 'last copy')")
	}
	s.abortStores(s.stores...)
	for target, metadata := range tables {
		s.assertQuery(target, "SELECT content FROM "+metadata+"_saved.lost_write", "last copy")
		s.assertQuery(target, `SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit\_%'`, "1")
		s.assertErrorContains(fmt.Errorf("%+v", s.cluster.Check(s.ctx)), metadata+"_saved.lost_write")
	}
	s.install()
	for target, metadata := range tables {
		s.assertQuery(target, "SELECT content FROM "+metadata+".lost_write", "last copy")
		s.assertQuery(target, "SELECT to_regnamespace('"+metadata+"_saved')", "")
	}
}

func TestSourceFromAnEarlierSplitTakesTheLaterSequenceLimit(t *testing.T) {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, shipmentsSetup+"; ALTER TABLE shipments ADD number bigserial").
		openStores(requireServer(t, getSharedServer), "shipments", "account_id")
	s.start().handOff(true)
	s.handOff(false)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.abort()
	s.installInEpoch(3)
	s.start().stopStreams()
	const readLimit = "SELECT seqmax FROM pg_sequence WHERE seqrelid = 'shipments_number_seq'::regclass"
	expected := s.queryText(s.source, readLimit)

	s.startOldCopy(s.sourceServer)
	s.waitUntil(func() error { _, err := s.total.PollState(s.ctx); return err })
	s.assertQuery(s.source, readLimit, expected)
}
