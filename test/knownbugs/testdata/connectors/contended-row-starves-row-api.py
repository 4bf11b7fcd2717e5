#!/usr/bin/python3
"""A row API write never gets a row that short plain SQL transactions use in turns, although plain SQL gets it within a second.

Steps: start a split of `ship` with its parent `accounts`. Three SQL clients each repeat a transaction that locks one account
with FOR UPDATE for 100 ms. Send three PUT requests for new shipments of that account, one after another.
--row has six clients lock a shipment instead, and sends PATCH requests for it. --control sends the same writes as plain SQL.

Expected: each write gets its turn, after 0.3 s (0.6 s with --row).
Got: each times out after 10 s with 503 or 504, for as long as the SQL clients run.
"""
import sys
import threading
import time

from harness import run_check

HOLD_SECONDS, WRITE_COUNT = 0.1, 3


def check(cluster, is_control):
    locks_own_row = "--row" in sys.argv[2:]
    cluster.start_postgresql()
    cluster.run_sql("""CREATE TABLE accounts (id bigint PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE ship (id bigint, account bigint REFERENCES accounts, note text, PRIMARY KEY (id, account));
        INSERT INTO ship VALUES (0, 1)""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "accounts:id")
    cluster.start_split()
    is_finished = threading.Event()

    def lock_row_repeatedly():
        with cluster.connect() as connection:
            while not is_finished.is_set():
                with connection.transaction():
                    connection.execute("SELECT FROM ship FOR UPDATE" if locks_own_row else "SELECT FROM accounts FOR UPDATE")
                    time.sleep(HOLD_SECONDS)

    def send_write(number):
        if is_control:
            cluster.run_sql("UPDATE ship SET note = 'x'" if locks_own_row else f"INSERT INTO ship VALUES ({number}, 1, 'x')")
            return 200
        method, path = ("PATCH", "/v1/rows/0/1") if locks_own_row else ("PUT", f"/v1/rows/{number}/1")
        return cluster.send_request(method, path, {"note": "x"}).status

    clients = [threading.Thread(target=lock_row_repeatedly) for _ in range(6 if locks_own_row else 3)]
    results = []
    try:
        for client in clients:
            client.start()
        time.sleep(1)
        for number in range(1, WRITE_COUNT + 1):
            start_time = time.monotonic()
            results.append((send_write(number), round(time.monotonic() - start_time, 2)))
    finally:
        is_finished.set()
        for client in clients:
            client.join()
    return any(status >= 500 for status, _ in results), f"the writes' statuses and seconds are {results}"


run_check(check)
