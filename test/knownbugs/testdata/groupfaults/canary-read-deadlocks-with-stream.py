#!/usr/bin/python3
"""During a canary, a transaction that writes and then reads across shards deadlocks with the stream. Plain use.

Steps: shipments has a deferrable unique column dock, which the cutover relaxes. Only shard 0 is cut over. Client A begins a
transaction through the proxy, and updates a row of shard 1, on the source. Client B inserts a row of shard 0 with an
unrelated dock. A then runs SELECT count(*) FROM shipments. In the control the constraint is not deferrable.

Expected: the count, at once. A read across shards is refused only after a write on a shard, and a deadlock gets 40P01
after about a second (docs/proxy.md).
Got: A waits for wait_timeout, 60 s, and fails with TS002. For that minute shard 0's stream to the total table stands, and
every other client's read across shards waits too.
"""
import threading, time
import psycopg
from harness import find_key, run_scenario

MOVED, UNMOVED = find_key(0, 2), find_key(1, 2)
DEFINITION = """
CREATE TABLE shipments(id bigint, account_id bigint, status text, dock int UNIQUE {}, PRIMARY KEY (id, account_id));
INSERT INTO shipments VALUES (1, {}, 'new', 1)"""


def count_rows(connection):
    """Returns the result or the SQLSTATE, and the latency in seconds."""
    start_time = time.monotonic()
    try:
        result = connection.execute("SELECT count(*) FROM shipments").fetchone()[0]
    except psycopg.Error as error:
        result = error.sqlstate
    return result, round(time.monotonic() - start_time, 1)


def run(environment, is_control):
    environment.create_split(DEFINITION.format("" if is_control else "DEFERRABLE", UNMOVED))
    environment.run_cli("cutover", "--shards", "0", "--relax-constraints")
    first, second, other_results = environment.connect_proxy(), environment.connect_proxy(), []
    first.execute("BEGIN")
    first.execute("UPDATE shipments SET status = 'held' WHERE account_id = %s", [UNMOVED])
    second.execute("INSERT INTO shipments VALUES (2, %s, 'new', 2)", [MOVED])
    reader = threading.Timer(1, lambda: other_results.append(count_rows(second)))
    reader.start()
    result, latency = count_rows(first)
    first.execute("ROLLBACK")
    reader.join()
    return latency > 10, f"A got {result} after {latency} s; another client's read got {other_results[0][0]} after {other_results[0][1]} s"


run_scenario(run)
