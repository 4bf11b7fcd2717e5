package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const ticketsSetup = `
CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL);
CREATE TABLE tickets (id int PRIMARY KEY, account_id int NOT NULL, seat int);
CREATE TABLE venues (id int PRIMARY KEY, code text UNIQUE);
INSERT INTO venues VALUES (1, 'a'), (2, 'b')`

const listVenues = "SELECT string_agg(id || code, ' ' ORDER BY id) FROM venues"

func newTicketSplit(t *testing.T) *split {
	s := newOrderSplit(t, ticketsSetup, "tickets:account_id venues")
	s.total.DescribeGroup(s.topology)
	return s.start()
}

func TestSinkHoldsAConflictingRowOfAChildTable(t *testing.T) {
	s := newTicketSplit(t)
	s.handOff(true)
	s.exec(s.source, "CREATE UNIQUE INDEX ON tickets (seat)")
	const listTickets = "SELECT string_agg(id || ':' || seat, ' ' ORDER BY id) FROM tickets"
	s.exec(s.shards[0], "INSERT INTO tickets VALUES (1, $1, 7)", findShardKey(0, 0))
	s.waitForResult(s.source, listTickets, "1:7")
	s.exec(s.shards[1], "WITH o AS (INSERT INTO orders VALUES (2, $1)) INSERT INTO tickets VALUES (2, $1, 7), (3, $1, 8)",
		findShardKey(1, 0))
	s.waitForResult(s.source, listTickets, "1:7 3:8")
	s.assertQuery(s.source, "SELECT count(*) FROM orders", "1")
	s.exec(s.shards[0], "DELETE FROM tickets")
	s.waitForResult(s.source, listTickets, "2:7 3:8")
}

func TestReferenceRowsExchangeTheirUniqueValues(t *testing.T) {
	s := newTicketSplit(t)
	for _, shard := range s.shards {
		s.exec(shard, "CREATE UNIQUE INDEX unique_code ON venues (code)") // The installed index is not unique.
	}
	s.exec(s.source, `UPDATE venues SET code = NULL WHERE id = 1; UPDATE venues SET code = 'a' WHERE id = 2;
		UPDATE venues SET code = 'b' WHERE id = 1; INSERT INTO orders SELECT n, n FROM generate_series(1, 10) n`)
	s.waitUntilShardsEqualSource()
	for _, shard := range s.shards {
		s.assertQuery(shard, listVenues, "1b 2a")
	}
}

func TestStricterIndexOfAShardRemovesNoReferenceRow(t *testing.T) {
	s := newTicketSplit(t)
	s.exec(s.shards[0], "CREATE UNIQUE INDEX stricter ON venues (lower(code))")
	s.exec(s.source, "INSERT INTO venues VALUES (3, 'A')")
	s.waitForMessage(change.TotalLog, "stricter")
	s.assertQuery(s.shards[0], listVenues, "1a 2b")
	s.exec(s.shards[0], "DROP INDEX stricter")
	s.waitForResult(s.shards[0], listVenues, "1a 2b 3A")
}
