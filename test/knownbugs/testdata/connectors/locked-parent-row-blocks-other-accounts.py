#!/usr/bin/python3
"""Row API writes that wait for one locked parent row make the writes of other accounts time out.

Steps: split `ship` with its parent `accounts`, and cut over. A plain SQL transaction holds SELECT ... FOR UPDATE on one
account for 22 s. 100 clients PUT new shipments of that account, and rightly wait for the foreign key's lock. One more client
PUTs shipments of another account in the same shard, which nothing has locked. --control has the same clients and the same
duration, but they all PUT one shipment whose own row is locked.

Expected: the other account's writes take milliseconds, as they do in the control and with plain SQL.
Got: they time out after 10 s with 504. With 30 waiting clients they take 3 to 5 s. Before the cutover a third of all shards
share the lane.
"""
import itertools
import threading
import time

from harness import SetupError, compute_shard, run_check

BLOCKED_CLIENT_COUNT, LOCK_SECONDS, MAX_WRITE_SECONDS = 100, 22, 2


def check(cluster, is_control):
    locked_account, free_account = [account for account in range(20) if compute_shard(account, 2) == 0][:2]
    cluster.start_postgresql()
    cluster.run_sql(f"""CREATE TABLE accounts (id bigint PRIMARY KEY);
        CREATE TABLE ship (id bigint, account bigint REFERENCES accounts, note text, PRIMARY KEY (id, account));
        INSERT INTO accounts SELECT generate_series(0, 20); INSERT INTO ship VALUES (0, {locked_account})""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "accounts:id")
    cluster.start_split()
    cluster.run_handoff("cutover")
    ids, results, deadline = itertools.count(1), [], time.monotonic() + LOCK_SECONDS

    def write_locked_account():
        while time.monotonic() < deadline:
            cluster.send_request("PUT", f"/v1/rows/{0 if is_control else next(ids)}/{locked_account}", {"note": "x"})

    with cluster.connect("shard_0") as connection, connection.transaction():
        connection.execute("SELECT FROM ship FOR UPDATE" if is_control else f"SELECT FROM accounts WHERE id = {locked_account} FOR UPDATE")
        for _ in range(BLOCKED_CLIENT_COUNT):
            threading.Thread(target=write_locked_account, daemon=True).start()
        time.sleep(0.5)
        while (start_time := time.monotonic()) < deadline:
            status = cluster.send_request("PUT", f"/v1/rows/{next(ids)}/{free_account}", {"note": "x"}).status
            results.append((time.monotonic() - start_time, status))
            time.sleep(0.05)
    if not results:
        raise SetupError("no write was sent")
    failure_count, longest_seconds = sum(status != 201 for _, status in results), max(results)[0]
    return failure_count > 0 or longest_seconds > MAX_WRITE_SECONDS, (
        f"{failure_count} of {len(results)} writes of the unlocked account failed, and the longest took {longest_seconds:.2f} s")


run_check(check)
