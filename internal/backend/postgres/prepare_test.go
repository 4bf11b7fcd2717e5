package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/prepare"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"golang.org/x/sync/errgroup"
)

// itemsSetup adds a child, a partitioned grandchild and a great-grandchild without the shard key.
const itemsSetup = storeSetup + `
CREATE TABLE items (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders ON DELETE CASCADE INITIALLY DEFERRED,
	position int, update_count int NOT NULL DEFAULT 0, UNIQUE (order_id, position));
CREATE TABLE parts (item_id bigint REFERENCES items ON DELETE CASCADE INITIALLY DEFERRED, kind int, PRIMARY KEY (item_id, kind))
	PARTITION BY LIST (kind);
CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1);
CREATE TABLE parts_2 PARTITION OF parts FOR VALUES IN (2);
CREATE TABLE labels (id bigserial PRIMARY KEY, item_id bigint NOT NULL, kind int NOT NULL,
	FOREIGN KEY (item_id, kind) REFERENCES parts ON DELETE CASCADE ON UPDATE CASCADE);
CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.update_count := OLD.update_count + 1; RETURN NEW; END';
CREATE TRIGGER count_update BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION count_update();
INSERT INTO items (order_id, position) SELECT id, position FROM orders, generate_series(1, 150) position;
INSERT INTO parts SELECT id, 1 + id % 2 FROM items WHERE position <= 3;
INSERT INTO labels (item_id, kind) TABLE parts;`

const itemsGroup = storeGroup + " items:account_id parts:owner_id labels:account_id"

func (s *orderSplit) addShardKeys() prepare.Result {
	s.Helper()
	result, err := s.cluster.AddShardKeys(s.ctx, prepare.Options{ReportProgress: func(prepare.Progress) {}})
	requireNoError(s.T, err)
	return result
}

func (s *orderSplit) assertDerivedKeys(target *pgxpool.Pool) {
	s.Helper()
	s.assertQuery(target, `SELECT count(*) FROM orders o JOIN items i ON order_id = o.id LEFT JOIN parts p ON p.item_id = i.id
		LEFT JOIN labels l USING (item_id, kind) WHERE o.account_id <> ANY(ARRAY[i.account_id, p.owner_id, l.account_id])`, "0")
}

// buildEarlyChildren returns statements that insert each row before its parent. The ids are given.
func buildEarlyChildren(id, account int) string {
	return fmt.Sprintf(`INSERT INTO parts VALUES (%[1]d, 1); INSERT INTO labels (item_id, kind) VALUES (%[1]d, 1);
		INSERT INTO items VALUES (%[1]d, %[1]d, 1); INSERT INTO orders (id, account_id) VALUES (%[1]d, %[2]d); `, id, account)
}

func TestPrepareIsResumableAndFiresNoTrigger(t *testing.T) {
	s := newOrderSplit(t, itemsSetup, itemsGroup)
	s.assertFailures(s.cluster, `"items" has yet to get`, `"parts" has yet to get`, `"labels" has yet to get`)
	s.assertErrorContains(s.cluster.CheckStart(s.ctx), "run `tablesplit prepare`")

	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	var progress prepare.Progress
	_, err := s.cluster.AddShardKeys(ctx, prepare.Options{RowsPerSecond: 8000, ReportProgress: func(latest prepare.Progress) {
		if progress = latest; latest.Fraction > 0.3 {
			interrupt()
		}
	}})
	if !errors.Is(err, context.Canceled) || progress.Table != "items" || progress.RowCount == 0 || progress.RowCount >= 6000 {
		t.Fatalf("the interrupted run returned %v after %+v, expected a part of items", err, progress)
	}
	s.assertErrorContains(s.cluster.CheckStart(s.ctx), "run `tablesplit prepare`")
	s.exec(s.source, "INSERT INTO items VALUES (-1, 1, -1)")

	// A pass skips the locked row, and the next one fills it.
	locker := s.begin(s.source, "SELECT FROM items WHERE id = 6000 FOR UPDATE")
	var result prepare.Result
	s.waitUntil(func() (err error) { // The interrupted session may still have the advisory lock.
		result, err = s.cluster.AddShardKeys(s.ctx, prepare.Options{ReportProgress: func(latest prepare.Progress) {
			if latest.Fraction == 1 {
				_ = locker.Rollback(s.ctx)
			}
		}})
		return err
	})
	if expected := 6000 + 2*120 - progress.RowCount; result.RowCount != expected || fmt.Sprint(result.Tables) != "[items parts labels]" {
		t.Fatalf("the second run returned %+v, expected %d rows", result, expected)
	}
	if repeated := s.addShardKeys(); len(repeated.Tables) > 0 {
		t.Fatalf("the third run returned %+v, expected nothing", repeated)
	}
	s.assertDerivedKeys(s.source)
	s.assertQuery(s.source, "SELECT sum(update_count) FROM items", "0")
	s.assertFailures(s.cluster)
}

func TestDerivedShardKeyFollowsTheParent(t *testing.T) {
	s := newOrderSplit(t, itemsSetup, itemsGroup)
	s.addShardKeys()
	for _, statements := range []string{
		"INSERT INTO items (order_id, account_id) VALUES (1, NULL), (2, 7); UPDATE items SET account_id = 9 WHERE order_id = 1",
		buildEarlyChildren(-1, 3),
		"WITH parent AS (INSERT INTO parts VALUES (6000, 1)) INSERT INTO labels (item_id, kind) VALUES (6000, 1)",
		"UPDATE items SET order_id = 5, position = -id WHERE order_id = 4",
		"UPDATE parts SET item_id = 5999, kind = 2 WHERE item_id = -1",
		"UPDATE orders SET account_id = 10 WHERE id = 5",
	} {
		s.exec(s.source, statements)
		s.assertDerivedKeys(s.source)
	}
	early := s.begin(s.source, "INSERT INTO items VALUES (-2, -2); INSERT INTO parts VALUES (-2, 1)")
	s.exec(s.source, "INSERT INTO orders (id, account_id) VALUES (-2, 6)")
	requireNoError(t, early.Commit(s.ctx))
	s.assertDerivedKeys(s.source)
	s.assertQuery(s.source, "SELECT sum(update_count) FROM items", fmt.Sprint(151+150))
	s.assertSQLState(s.source, "INSERT INTO items (order_id) VALUES (-3)", "23503")
}

func TestDerivedShardKeyIsKeptOnEveryWriteSide(t *testing.T) {
	s := newOrderSplit(t, itemsSetup, itemsGroup)
	s.addShardKeys()
	s.run()
	cutOver, neighbor := findAccounts(0)
	open, openNeighbor := findAccounts(1)
	s.exec(s.source, buildEarlyChildren(-1, cutOver)+buildEarlyChildren(-2, open))
	s.moveShards(true, 0)
	s.exec(s.shards[0], buildEarlyChildren(-3, cutOver)+buildEarlyChildren(-4, neighbor))
	s.exec(s.source, buildRouting(open)+buildEarlyChildren(-5, openNeighbor))
	s.exec(s.source, fmt.Sprintf("SELECT %[1]s.check_shard(1), set_config('%[1]s.routed_key', '#1', true); ", s.getMetadata())+
		buildEarlyChildren(-6, openNeighbor))
	s.exec(s.shards[0], "UPDATE items SET order_id = -1, position = 2 WHERE id = -3")
	s.assertSQLState(s.shards[0], "UPDATE items SET order_id = -4, position = 2 WHERE id = -3", "TS003")
	s.assertEqualTables("orders", "items", "parts", "labels")
	for _, target := range append(s.shards, s.source) {
		s.assertDerivedKeys(target)
	}
	s.assertQuery(s.source, "SELECT count(*) FROM labels WHERE item_id < 0", "6")
}

func TestChildThatRacesWithItsParentsNewShardKeyGetsThatKey(t *testing.T) {
	s := newOrderSplit(t, itemsSetup, itemsGroup)
	s.addShardKeys()
	s.exec(s.source, "DELETE FROM payments")
	const moveOrder = "UPDATE orders SET account_id = account_id + 1 WHERE id = "
	mover := s.begin(s.source, moveOrder+"1")
	snapshot := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT")
	var inserter errgroup.Group
	inserter.Go(func() error {
		_, err := s.source.Exec(s.ctx, "INSERT INTO items (order_id) VALUES (1)")
		return err
	})
	s.waitForQuery(s.source, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'", "1")
	requireNoError(t, errors.Join(mover.Commit(s.ctx), inserter.Wait()))
	s.assertDerivedKeys(s.source)
	s.assertSQLState(snapshot, "INSERT INTO items (order_id) VALUES (1)", "40001")

	// This parent's snapshot lacks the new rows, which the first cutover corrects.
	mover = s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT")
	s.exec(s.source, "INSERT INTO items VALUES (-1, 2); INSERT INTO parts VALUES (-1, 1); INSERT INTO labels VALUES (-1, -1, 1)")
	s.exec(mover, moveOrder+"2")
	requireNoError(t, errors.Join(mover.Commit(s.ctx), snapshot.Rollback(s.ctx)))
	s.run().moveShards(true, 0)
	s.assertEqualTables("orders", "items", "parts", "labels")
	s.assertDerivedKeys(s.source)
	open, neighbor := findAccounts(1)
	s.assertSQLState(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "+buildRouting(open)+
		fmt.Sprintf("UPDATE orders SET account_id = %d WHERE account_id = %d", open, neighbor), "TS003")
}

func TestBadGroupIsRefusedAndNothingChanges(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ setup, member, expected string }{
		"missing": {"", "absent:account_id", `table "public"."absent" does not exist`},
		"no path": {"CREATE TABLE notes (id int PRIMARY KEY, product_id int REFERENCES products)", "notes:account_id", "no path of foreign keys"},
		"orphan": {"CREATE TABLE notes (id int PRIMARY KEY, order_id bigint NOT NULL); INSERT INTO notes VALUES (1, 1), (2, 77); " +
			"ALTER TABLE notes ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID", "notes:account_id", "matches the value (77)"},
		"no parent": {"CREATE TABLE notes (id int PRIMARY KEY, order_id bigint REFERENCES orders); INSERT INTO notes VALUES (1)",
			"notes:account_id", "has orphans"},
		"two shard keys": {"CREATE TABLE notes (order_id bigint REFERENCES orders, item_id bigint REFERENCES items, " +
			"PRIMARY KEY (order_id, item_id)); INSERT INTO notes SELECT 2, min(id) FROM items WHERE order_id = 1",
			"notes:account_id", "joins rows with different shard keys"},
		"no primary key": {"CREATE TABLE notes (account_id bigint NOT NULL)", "notes:account_id", "has no primary key"},
		"nullable":       {"CREATE TABLE notes (id int PRIMARY KEY, account_id bigint)", "notes:account_id", "may be NULL"},
		"other type":     {"CREATE TABLE notes (id int PRIMARY KEY, account_id text NOT NULL)", "notes:account_id", "of type text"},
		"partitioned":    {"CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY HASH (id)", "notes", "a reference table cannot be"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOrderSplit(t, itemsSetup+test.setup, itemsGroup+" "+test.member)
			original := s.describeCatalog(s.source)
			s.assertErrorContains(s.cluster.CheckStart(s.ctx), test.expected)
			_, err := s.cluster.AddShardKeys(s.ctx, prepare.Options{})
			if s.assertErrorContains(err, test.expected); failure.IsTransient(err) || s.describeCatalog(s.source) != original {
				t.Fatalf("prepare returned %v, and the source has %s instead of %s", err, s.describeCatalog(s.source), original)
			}
		})
	}
}

func TestCheckProposesTheGroup(t *testing.T) {
	s := newOrderSplit(t, itemsSetup+`ALTER TABLE orders ADD number text UNIQUE;
		CREATE TABLE notes (id serial PRIMARY KEY, order_id bigint REFERENCES orders); INSERT INTO notes DEFAULT VALUES;
		CREATE TABLE users (id serial PRIMARY KEY, tenant bigint NOT NULL REFERENCES accounts);
		CREATE TABLE prices (product_id int PRIMARY KEY REFERENCES products)`, "")
	findings := s.cluster.Check(s.ctx)
	index := slices.IndexFunc(findings, func(finding admin.Finding) bool { return strings.Contains(finding.Fix, "--table") })
	const expectedFix = "create the cluster with --table orders --shard-key account_id --colocate accounts:id --colocate items " +
		"--colocate labels --colocate parts --colocate payments --reference products --colocate users:tenant"
	const expectedLoss = `give up only constraint "notes_order_id_fkey" on public.notes, FOREIGN KEY (order_id) REFERENCES public.orders(id); ` +
		`and constraint "orders_number_key" on public.orders, UNIQUE (number)`
	if index < 0 || findings[index].Fix != expectedFix || !strings.HasSuffix(findings[index].Message, expectedLoss) {
		t.Fatalf("the findings are %+v, expected one that ends with %q, and has the fix %q", findings, expectedLoss, expectedFix)
	}
}
