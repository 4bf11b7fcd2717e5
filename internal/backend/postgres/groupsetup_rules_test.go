package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

func (s *orderSplit) run() *orderSplit {
	s.install().start()
	return s
}

// moveShards does not relax any constraint.
func (s *orderSplit) moveShards(toShards bool, shards ...int) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{ToShards: toShards, Shards: shards})
		if err != nil && strings.Contains(err.Error(), "fix: ") {
			s.Fatal(err)
		}
		return err
	})
}

// assertEqualTables waits until the shards together have the source's rows of each of tables.
func (s *orderSplit) assertEqualTables(tables ...string) {
	s.Helper()
	s.waitUntilCaughtUp()
	s.waitUntilComplete()
	for _, table := range tables {
		s.waitUntil(func() error {
			query := "SELECT coalesce(sum(hashtextextended(t::text, 0)), 0) FROM " + table + " t"
			actual := s.queryText(s.source, "SELECT "+s.queryText(s.shards[0], query)+"::numeric + "+s.queryText(s.shards[1], query))
			if expected := s.queryText(s.source, query); actual != expected {
				return fmt.Errorf("the rows of %s have hash %s in the shards, and %s in the source", table, actual, expected)
			}
			return nil
		})
	}
}

// findAccounts returns two of the loaded accounts of shard.
func findAccounts(shard int) (first, second int) {
	first = findShardKey(shard, 1)
	return first, findShardKey(shard, first+1)
}

func buildRouting(account int) string {
	return fmt.Sprintf("SELECT %s.check_key('%d'); ", pgroute.GetMetadataSchema("public", "orders"), account)
}

func buildPayment(payer, orderAccount int) string {
	return fmt.Sprintf("INSERT INTO payments (payer_id, order_id) SELECT %d, min(id) FROM orders WHERE account_id = %d; ", payer, orderAccount)
}

func TestGroupKeepsItsKeysAndTriggersOnEveryWriteSide(t *testing.T) {
	t.Parallel()
	for _, layout := range []string{"schemas", "schemas beside the source", "databases"} {
		t.Run(layout, func(t *testing.T) {
			s := newOrderSplit(t, storeSetup, storeGroup)
			switch server := requireServer(t, getSharedServer); layout {
			case "databases":
				s.shardURLs = []string{server.createDatabase(t), server.createDatabase(t)}
			case "schemas beside the source":
				s.shardsURL = s.sourceURL
			}
			s.openGroup(storeGroup).run().moveShards(true, 0)
			cutOver, neighbor := findAccounts(0)
			open, openNeighbor := findAccounts(1)

			// The trigger finds the shard's tables without a search_path, and leaves a string as it is.
			schemaName := s.queryText(s.shards[0], "SELECT current_schema")
			s.exec(s.shards[0], "SET LOCAL search_path = public; "+strings.NewReplacer("payments", schemaName+".payments",
				"orders", schemaName+".orders").Replace(buildPayment(cutOver, cutOver)))
			s.assertQuery(s.shards[0], "SELECT max(payment_count) FROM orders", "2")
			s.assertQuery(s.shards[0], "SELECT min(name) FROM accounts", "paid by public.orders")

			s.assertSQLState(s.shards[0], buildPayment(cutOver, neighbor), "23503")
			s.assertSQLState(s.source, buildRouting(open)+buildPayment(open, openNeighbor), "23503")
			s.assertSQLState(s.source, buildRouting(open)+fmt.Sprintf(
				"UPDATE orders SET account_id = %d WHERE account_id = %d", openNeighbor, open), "23503")
			s.assertSQLState(s.shards[0], fmt.Sprintf("INSERT INTO payments (payer_id, order_id) VALUES (%d, -1)", cutOver), "23503")
			s.assertSQLState(s.shards[0], "UPDATE orders SET product_code = 'missing'", "23503")
			s.assertSQLState(s.shards[0], fmt.Sprint("UPDATE payments SET payer_id = ", neighbor), "TS003")
			s.assertSQLState(s.source, "DELETE FROM payments", "TS004")
			s.assertSQLState(s.source, buildRouting(open)+fmt.Sprint("DELETE FROM payments WHERE payer_id = ", cutOver), "TS001")
			s.exec(s.shards[0], fmt.Sprintf(`INSERT INTO payments (payer_id, order_id) VALUES (%[1]d, -1);
				INSERT INTO orders (id, account_id) VALUES (-1, %[1]d); DELETE FROM accounts WHERE id = %[2]d`, cutOver, neighbor))
			s.assertQuery(s.shards[0], fmt.Sprint("SELECT count(*) FROM payments WHERE payer_id = ", neighbor), "0")

			s.assertSQLState(s.source, "DELETE FROM products WHERE code = 'unused'", "23001")
			s.assertSQLState(s.source, "UPDATE products SET code = 'other' WHERE code = 'unused'", "23001")
			s.exec(s.source, "UPDATE products SET title = code, id = -id; INSERT INTO products (code) VALUES ('new')")
			s.assertSQLState(s.shards[0], "TRUNCATE products CASCADE", "25006")

			s.moveShards(true, 1)
			s.assertEqualTables("accounts", "orders", "payments")
			s.moveShards(false)
			s.assertQuery(s.source, `SELECT count(*) FROM pg_constraint
				WHERE contype = 'f' AND convalidated AND conparentid = 0 AND connamespace = 'public'::regnamespace`, "3")
			s.assertQuery(s.source, "SELECT count(*) FROM payments JOIN orders o ON o.id = order_id JOIN accounts a ON a.id = account_id", "38")
			s.exec(s.source, "DELETE FROM products WHERE code = 'unused'")
		})
	}
}

func TestFirstCutoverIsRefusedForAKeyAcrossShardKeys(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup).run()
	s.exec(s.source, buildPayment(1, 2))
	s.assertFailures(s.cluster, `foreign key "payments_order_id_fkey" of public.payments joins rows with different shard keys`)
	s.assertErrorContains(s.total.PrepareCutover(s.ctx, handoff.Request{DryRun: true}), "joins rows with different shard keys")
	_, err := handoff.Run(s.ctx, s.topology, handoff.Request{ToShards: true})
	s.assertErrorContains(err, "joins rows with different shard keys")
	s.exec(s.source, "DELETE FROM payments WHERE id = (SELECT max(id) FROM payments)")
	s.moveShards(true)
}

func TestGeneratedShardKeyBelongsToTheTransactionsShard(t *testing.T) {
	t.Parallel()
	const uuidSetup = `CREATE TABLE accounts (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text);
		CREATE TABLE orders (id bigserial PRIMARY KEY, account_id uuid NOT NULL REFERENCES accounts)`
	for name, setup := range map[string]string{"identity": storeSetup, "uuid": uuidSetup,
		"serial": strings.Replace(storeSetup, "bigint GENERATED ALWAYS AS IDENTITY", "bigserial", 1)} {
		t.Run(name, func(t *testing.T) {
			s := newOrderSplit(t, setup, map[bool]string{false: storeGroup, true: "accounts:id"}[name == "uuid"]).run()
			s.moveShards(true, 0)
			const insert = "INSERT INTO accounts (name) SELECT 'drawn' FROM generate_series(1, 40); "
			routeByNumber := func(schemaName string, shard int) string {
				return fmt.Sprintf("SELECT %[1]s.check_shard(%[2]d), set_config('%[1]s.routed_key', '#%[2]d', true); ",
					pgroute.GetMetadataSchema(schemaName, "orders"), shard)
			}
			s.exec(s.shards[0], routeByNumber("shard_0", 0)+insert)
			s.exec(s.source, routeByNumber("public", 1)+insert)
			expectedCount := "40"
			if name != "uuid" {
				s.exec(s.shards[0], insert)
				s.exec(s.source, buildRouting(findShardKey(1, 1))+insert)
				expectedCount = "80"
				// A value that the client has read from the sequence is its own.
				const drawForeign = `DO $$ BEGIN WHILE %s.compute_shard(nextval('accounts_id_seq')::text) = 0 LOOP END LOOP; END $$;
					INSERT INTO accounts OVERRIDING SYSTEM VALUE VALUES (currval('accounts_id_seq'))`
				s.assertSQLState(s.shards[0], fmt.Sprintf(drawForeign, pgroute.GetMetadataSchema("shard_0", "orders")), "TS001")
			}
			s.assertEqualTables("accounts")
			for _, shard := range s.shards {
				s.assertQuery(shard, "SELECT count(*) FROM accounts WHERE name = 'drawn'", expectedCount)
			}
		})
	}
}

func TestPartitionOfAChildReachesTheShards(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup).run()
	s.exec(s.source, `CREATE TABLE payments_2 (LIKE payments INCLUDING DEFAULTS);
		INSERT INTO payments_2 (month, payer_id, order_id) SELECT 2, account_id, id FROM orders;
		ALTER TABLE payments ATTACH PARTITION payments_2 FOR VALUES IN (2)`)
	s.assertEqualTables("payments")
	s.moveShards(true)
	s.assertSQLState(s.source, "DELETE FROM payments_2", "TS001")
	s.exec(s.shards[0], "DELETE FROM payments_2")
	s.assertEqualTables("payments")
}

func TestChildRowThatItsShardHasDeletedBlocksNoWrite(t *testing.T) {
	s := newOrderSplit(t, storeSetup+`CREATE TABLE users (id serial PRIMARY KEY, account_id bigint NOT NULL, email text UNIQUE);
		INSERT INTO users (account_id, email) SELECT id, id FROM accounts`, storeGroup+" users:account_id").install()
	s.startDivided()
	s.stopStreams()
	cutOver, _ := findAccounts(0)
	open, _ := findAccounts(1)
	s.exec(s.shards[0], "DELETE FROM users")
	insert := buildRouting(open) + fmt.Sprintf("INSERT INTO users (account_id, email) VALUES (%d, '%d') ON CONFLICT DO NOTHING", open, cutOver)
	s.assertSQLState(s.source, insert, pgroute.CodeFenced)
	s.startStreams()
	if code := s.execUntilDefinite(s.source, insert); code != "" {
		t.Fatalf("the insert failed with SQLSTATE %s, expected no error", code)
	}
	s.assertQuery(s.source, fmt.Sprintf("SELECT account_id FROM users WHERE email = '%d'", cutOver), fmt.Sprint(open))
}

func TestCorrectedShardKeyIsCheckedAgainstTheOtherParent(t *testing.T) {
	s := newOrderSplit(t, itemsSetup+`CREATE TABLE tags (id serial PRIMARY KEY, account_id bigint NOT NULL);
		CREATE TABLE tagged (order_id bigint CONSTRAINT first REFERENCES orders, tag_id int REFERENCES tags, PRIMARY KEY (order_id, tag_id));
		INSERT INTO tags (account_id) SELECT account_id FROM orders WHERE id = 1; INSERT INTO tagged VALUES (1, 1); DELETE FROM payments`,
		itemsGroup+" tags:account_id tagged:account_id")
	s.addShardKeys()
	s.install()
	requireNoError(t, s.total.PrepareCutover(s.ctx, handoff.Request{}))
	const moveOrder = "UPDATE orders SET account_id = 2 WHERE id = 1; "
	s.assertSQLState(s.source, moveOrder, "23503")
	s.exec(s.source, moveOrder+"UPDATE tags SET account_id = 2")
	s.exec(s.source, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; "+buildEarlyChildren(-1, 7))
	s.assertDerivedKeys(s.source)
}

func TestParentThatIsInsertedAgainKeepsNoChildOfAnotherShardKey(t *testing.T) {
	s := newOrderSplit(t, strings.ReplaceAll(itemsSetup, "REFERENCES orders ON DELETE CASCADE", "REFERENCES orders"), itemsGroup)
	s.addShardKeys()
	const reinsert = "DELETE FROM orders WHERE id = %d; INSERT INTO orders (id, account_id) VALUES (%[1]d, 10); "
	s.exec(s.source, "DELETE FROM payments WHERE order_id <= 3; "+fmt.Sprintf(reinsert, 1))
	s.assertDerivedKeys(s.source)
	s.install()
	requireNoError(t, s.total.PrepareCutover(s.ctx, handoff.Request{}))
	s.exec(s.source, fmt.Sprintf(reinsert, 2))
	s.assertDerivedKeys(s.source)
	s.assertSQLState(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "+fmt.Sprintf(reinsert, 3), "TS003")
	s.assertSQLState(s.source, "UPDATE orders SET id = -3 WHERE id = 3; INSERT INTO orders (id, account_id) VALUES (3, 10)", "23503")
	s.assertSQLState(s.source, fmt.Sprintf(reinsert, 4), "23503")
	s.exec(s.source, fmt.Sprintf(reinsert, 4)+"UPDATE payments SET payer_id = 10 WHERE order_id = 4")
}

func TestShardRefusesAParentThatIsInsertedAgainWithAnotherShardKey(t *testing.T) {
	s := newOrderSplit(t, strings.ReplaceAll(storeSetup, "REFERENCES orders ON DELETE CASCADE", "REFERENCES orders"), storeGroup).run()
	s.moveShards(true, 0)
	account, neighbor := findAccounts(0)
	reinsert := fmt.Sprintf("DELETE FROM orders WHERE id = %d; INSERT INTO orders (id, account_id) VALUES (%[1]d, ", account)
	s.assertSQLState(s.shards[0], fmt.Sprint(reinsert, neighbor, ")"), "23503")
	s.exec(s.shards[0], fmt.Sprint(reinsert, account, ")"))
}

func TestReplicaWriteAfterTheFirstCutoverKeepsOneShardKey(t *testing.T) {
	s := newOrderSplit(t, itemsSetup, itemsGroup)
	s.addShardKeys()
	s.install()
	requireNoError(t, s.total.PrepareCutover(s.ctx, handoff.Request{}))
	const asReplica = "SET LOCAL session_replication_role = replica; "
	s.assertSQLState(s.source, asReplica+"UPDATE payments SET order_id = 2 WHERE order_id = 1", "23503")
	s.exec(s.source, "DELETE FROM payments")
	s.assertSQLState(s.source, asReplica+"UPDATE items SET order_id = 2, position = NULL WHERE order_id = 1", "23503")
	s.assertSQLState(s.source, asReplica+"UPDATE orders SET account_id = 2 WHERE id = 1", "23503")
	s.exec(s.source, asReplica+"UPDATE items SET order_id = 11, position = NULL WHERE order_id = 1")
	s.assertDerivedKeys(s.source)
}
