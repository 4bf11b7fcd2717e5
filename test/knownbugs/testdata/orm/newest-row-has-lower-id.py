#!/usr/bin/python3
"""After a rollback, new rows of a shard key get lower ids than its older rows, so ORDER BY id returns a wrong "last" row.

Steps, by one session of the proxy, all for account_id 4:
1. Insert an order before the cutover, one after it, and one after the rollback.
2. Read the newest order as ActiveRecord's `last` and Django's `last()` do: ORDER BY id DESC LIMIT 1.
3. Poll for new orders as a feed or an outbox does: WHERE id > the highest id seen, after each insert.

Expected: the newest order is the third, and the poll returns each of the three.
Got: the newest is the second, and the poll never returns the third, nor any later one until the next cutover. `check` and
`queries` have no warning. Across shard keys the same holds from the canary on, without a rollback: the rows of the highest
shard always sort last. Redmine's default issue list, which sorts by id, then lacks the newest issues.

--control omits the rollback.
"""
from harness import BugError, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, note text);
INSERT INTO orders (account_id, note) SELECT generate_series(1, 20), 'old';"""


class Poller:
    """Inserts orders of one account, and reads those above the highest id that it has seen."""

    def __init__(self, connection):
        self.connection, self.highest_id, self.notes = connection, 20, []

    def insert_and_poll(self, note):
        self.connection.execute("INSERT INTO orders (account_id, note) VALUES (4, %s)", [note])
        query = "SELECT id, note FROM orders WHERE account_id = 4 AND id > %s ORDER BY id"
        for self.highest_id, polled_note in self.connection.execute(query, [self.highest_id]).fetchall():
            self.notes.append(polled_note)

    def get_results(self):
        query = "SELECT note FROM orders WHERE account_id = 4 ORDER BY id DESC LIMIT 1"
        return {"newest": self.connection.execute(query).fetchone()[0], "polled": self.notes}


def run_test(split, is_control):
    split.start_cluster(DEFINITION)
    split.copy_tables()
    pollers = [Poller(split.open_connection(database)) for database in ["reference", "proxy"]]
    for command, note in [("check", "first"), ("cutover", "second"), ("verify" if is_control else "rollback", "third")]:
        split.require_cli(command)
        for poller in pollers:
            poller.insert_and_poll(note)
    expected, actual = (poller.get_results() for poller in pollers)
    if actual != expected:
        rows = split.run_sql("proxy", "SELECT note, id FROM orders WHERE account_id = 4 ORDER BY id")
        raise BugError(f"expected {expected}, got {actual}. The rows are {rows}")


run_case(run_test)
