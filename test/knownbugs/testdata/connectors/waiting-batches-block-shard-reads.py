#!/usr/bin/python3
"""A few PutBatch calls that wait for one locked row make every read and write of their shard time out.

Steps: split a PostgreSQL table, and cut over. A plain SQL transaction holds one row's lock for 25 s. 16 `import` commands, each
of which sends one PutBatch, write that row and rightly wait. Another client reads and writes another account's row in the same
shard. --control has 16 single PUT requests wait for the locked row instead.

Expected: the other row's requests take milliseconds, as in the control.
Got: they time out after 10 s, reads with 503 and writes with 504. With 8 waiting batches they take 6 to 10 s.
"""
import os
import subprocess
import threading
import time

from harness import compute_shard, run_check

WAITER_COUNT, LOCK_SECONDS, MAX_REQUEST_SECONDS = 16, 25, 2


def check(cluster, is_control):
    locked_account, free_account = [account for account in range(20) if compute_shard(account, 2) == 0][:2]
    cluster.start_postgresql()
    cluster.run_sql("CREATE TABLE ship (id bigint, account bigint, note text, PRIMARY KEY (id, account));"
                    f"INSERT INTO ship VALUES (1, {locked_account}), (2, {free_account})")
    cluster.start_nodes_on_postgresql("ship", "account")
    cluster.start_split()
    cluster.run_handoff("cutover")
    path = os.path.join(cluster.directory, "row.csv")
    with open(path, "w") as file:
        file.write(f"id,account,note\n1,{locked_account},x\n")
    results, deadline = [], time.monotonic() + LOCK_SECONDS

    def write_locked_row():
        while time.monotonic() < deadline:
            if is_control:
                cluster.send_request("PUT", f"/v1/rows/1/{locked_account}", {"note": "x"})
            else:
                subprocess.run([cluster.binary, "import", path], env=cluster.environment, capture_output=True)

    waiters = [threading.Thread(target=write_locked_row) for _ in range(WAITER_COUNT)]
    with cluster.connect("shard_0") as connection, connection.transaction():
        connection.execute("SELECT FROM ship WHERE id = 1 FOR UPDATE")
        for waiter in waiters:
            waiter.start()
        time.sleep(3)
        while time.monotonic() < deadline:
            for method, body in (("GET", None), ("PUT", {"note": "y"})):
                start_time = time.monotonic()
                status = cluster.send_request(method, f"/v1/rows/2/{free_account}", body).status
                results.append((round(time.monotonic() - start_time, 2), method, status))
            time.sleep(0.1)
    for waiter in waiters:
        waiter.join()
    failures = [result for result in results if result[2] != 200]
    return bool(failures) or max(results)[0] > MAX_REQUEST_SECONDS, (
        f"{len(failures)} of {len(results)} requests for the unlocked row failed {failures[:2]}; the longest took {max(results)[0]} s")


run_check(check)
