package postgres_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// storeSetup has a table whose generated id is the shard key, a reference table, a partitioned child whose shard key has
// another name, and a trigger of that child that writes its parent.
const storeSetup = `
CREATE TABLE accounts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text);
CREATE TABLE products (id serial PRIMARY KEY, code text NOT NULL UNIQUE, title text UNIQUE);
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL REFERENCES accounts ON DELETE CASCADE,
	product_code text REFERENCES products (code), payment_count int NOT NULL DEFAULT 0);
CREATE TABLE payments (id bigserial, month int NOT NULL DEFAULT 1, payer_id int NOT NULL, position int,
	order_id bigint NOT NULL REFERENCES orders ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
	PRIMARY KEY (id, month), UNIQUE (order_id, position, month)) PARTITION BY LIST (month);
CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
CREATE FUNCTION count_payment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
	UPDATE public.orders SET payment_count = payment_count + 1 WHERE id = NEW.order_id;
	UPDATE accounts SET name = 'paid by public.orders' WHERE id = NEW.payer_id;
	RETURN NULL;
END $$;
CREATE TRIGGER count_payment AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION count_payment();
INSERT INTO accounts (name) SELECT 'loaded' FROM generate_series(1, 10);
INSERT INTO products (code) VALUES ('a'), ('unused');
INSERT INTO orders (account_id, product_code) SELECT 1 + n % 10, 'a' FROM generate_series(0, 39) n;
INSERT INTO payments (payer_id, order_id) SELECT account_id, id FROM orders;`

// storeGroup names the other tables of storeSetup: TABLE:COLUMN is co-located, and TABLE alone a reference table.
const storeGroup = "accounts:id payments:payer_id products"

// orderSplit is a split of the table orders and its group.
type orderSplit struct {
	*split
	cluster   *postgres.Cluster
	shardsURL string
}

func newOrderSplit(t *testing.T, setup, group string) *orderSplit {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := &orderSplit{split: newSource(t, server, setup), shardsURL: server.createDatabase(t)}
	return s.openGroup(group)
}

// openGroup opens the stores as a process does when it starts. The shards are schemas, unless shardURLs is set.
func (s *orderSplit) openGroup(group string) *orderSplit {
	definition, err := postgres.DeriveDefinition(s.ctx, s.sourceURL, "", "orders", "account_id")
	requireNoError(s.T, err)
	s.schema, err = schema.New(definition)
	requireNoError(s.T, err)
	settings := &config.Config{Shards: shardCount, Schema: definition,
		PostgreSQL: config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{s.shardsURL}, shardCount)}
	for _, member := range strings.Fields(group) {
		if table, shardKey, isColocated := strings.Cut(member, ":"); isColocated {
			settings.PostgreSQL.ColocatedTables = append(settings.PostgreSQL.ColocatedTables,
				config.ColocatedTable{Table: table, ShardKey: shardKey})
		} else {
			settings.PostgreSQL.ReferenceTables = append(settings.PostgreSQL.ReferenceTables, table)
		}
	}
	s.shards = nil
	for shard := range shardCount {
		url := fmt.Sprintf("%s&search_path=shard_%d", s.shardsURL, shard)
		if s.shardURLs != nil {
			url, settings.PostgreSQL.Shards[shard] = s.shardURLs[shard], config.Database{URL: s.shardURLs[shard]}
		}
		s.shards = append(s.shards, s.connect(url))
	}
	cluster, err := postgres.OpenCluster(settings, s.schema, nil, slog.Default())
	requireNoError(s.T, err)
	cluster.FlushStreams = s.flushStreams
	s.Cleanup(func() { _ = cluster.Close() })
	s.cluster, s.table, s.total, s.stores = cluster, "orders", cluster.Total, []postgres.Store{cluster.Total}
	for _, shard := range cluster.Shards {
		s.stores = append(s.stores, shard)
	}
	s.topology = change.NewTopology(cluster.Total, cluster.ListShardStores(), nil)
	return s
}

func (s *orderSplit) install() *orderSplit {
	s.Helper()
	requireNoError(s.T, s.cluster.CheckStart(s.ctx))
	requireNoError(s.T, s.cluster.Prepare(s.ctx, s.topology))
	return s
}

// describeCatalog returns what a split changes in the tables of the schema public.
func (s *orderSplit) describeCatalog(target *pgxpool.Pool) string {
	return s.queryText(target, `SELECT string_agg(part, ', ' ORDER BY part) FROM pg_class c, LATERAL (
		SELECT concat(relname, ' ', relreplident) UNION ALL SELECT tgname::text FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
		UNION ALL SELECT seqmax::text FROM pg_sequence WHERE seqrelid = c.oid
		UNION ALL SELECT 'published' FROM pg_publication_rel WHERE prrelid = c.oid) parts(part)
		WHERE relnamespace = 'public'::regnamespace`)
}

func TestGroupIsInstalledAndRemoved(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup)
	original := s.describeCatalog(s.source)
	s.assertFailures(s.cluster)
	s.install()
	const published = "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables WHERE schemaname = current_schema"
	s.assertQuery(s.source, published+" AND pubname !~ 'logged$'", "accounts orders payments_1 products")
	s.assertQuery(s.source, "SELECT relreplident FROM pg_class WHERE relname = 'payments_1'", "f")
	for _, shard := range s.shards {
		s.assertQuery(shard, published+" AND pubname !~ 'logged$'", "accounts orders payments_1")
		s.assertQuery(shard, `SELECT string_agg(confrelid::regclass::text, ' ' ORDER BY conname) FROM pg_constraint
			WHERE contype = 'f' AND convalidated AND conparentid = 0 AND connamespace = current_schema::regnamespace`,
			"accounts products orders")
		s.assertSQLState(shard, "UPDATE products SET title = ''", "25006")
		s.assertSQLState(shard, "DELETE FROM payments", "TS001")
	}
	s.assertQuery(s.shards[0], `SELECT count(*) FROM pg_sequences first JOIN pg_sequences second USING (sequencename)
		WHERE first.schemaname = 'shard_0' AND second.schemaname = 'shard_1' AND first.max_value < second.min_value
			AND first.min_value > 2 ^ 52`, "3")
	s.assertQuery(s.source, "SELECT count(*) FROM pg_sequences WHERE schemaname = 'public' AND max_value = 2 ^ 52", "3")
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.exec(s.source, "SELECT "+s.getMetadata()+".install_rules()")

	s.openGroup("accounts:id products")
	s.assertErrorContains(s.cluster.Prepare(s.ctx, s.topology), "is installed for --table orders --shard-key account_id "+
		"--colocate accounts:id --colocate payments:payer_id --reference products")
	s.openGroup(storeGroup)
	s.abortStores(s.stores[1], s.stores[2], s.total)
	if restored := s.describeCatalog(s.source); restored != original {
		t.Fatalf("after the abort the source has %s, expected %s", restored, original)
	}
	s.assertQuery(s.shards[0], `SELECT count(*) FROM (SELECT relnamespace FROM pg_class UNION ALL SELECT pronamespace FROM pg_proc)
		objects(namespace) WHERE namespace::regnamespace::text ~ '^(shard|public|tablesplit)'`, "0")
}

func TestInstallationNeedsNeitherAnExclusiveLockNorALongDeadline(t *testing.T) {
	const group = storeGroup + " notes:account_id"
	// The rehearsal's range of the unused sequence is no problem.
	s := newOrderSplit(t, storeSetup+"CREATE TABLE notes (id serial PRIMARY KEY, account_id int NOT NULL)", group)
	s.assertFailures(s.cluster)
	// This transaction stands for the installation of another shard.
	other := s.begin(s.shards[0], "SELECT pg_advisory_xact_lock_shared(hashtext('tablesplit'), 0)")
	requireNoError(t, s.cluster.Prepare(s.ctx, s.topology))
	requireNoError(t, other.Commit(s.ctx))
	s.assertQuery(s.shards[1], "SELECT count(*) FROM payments", "0")

	// The load of a binding outlasts its callers.
	expired, cancel := context.WithCancel(s.ctx)
	cancel()
	s.openGroup(group)
	s.waitUntil(func() error { return s.total.LoadBinding(expired) })
}
