#!/usr/bin/python3
"""The row API of a group's main table is down for the whole backfill of `prepare`, which changes only a child table.

Steps: create a cluster for `ship` with the child `items`, which lacks the shard key. Run `prepare` at a rate that takes 25 s.
Meanwhile read a shipment through the row API each second, and write one once. --control does so after `prepare` has ended.

Expected: 200 and 201, as plain SQL on both tables succeeds.
Got: every request gets 503 "table items has yet to get the shard key".
"""
import subprocess
import time

from harness import SetupError, run_check

ITEM_COUNT, ROWS_PER_SECOND = 5000, 200


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql(f"""CREATE TABLE ship (id bigint PRIMARY KEY, account bigint NOT NULL); INSERT INTO ship VALUES (1, 1);
        CREATE TABLE items (id bigserial PRIMARY KEY, ship_id bigint NOT NULL REFERENCES ship);
        INSERT INTO items (ship_id) SELECT 1 FROM generate_series(1, {ITEM_COUNT})""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "items")
    with subprocess.Popen([cluster.binary, "prepare", "--rows-per-second", str(ROWS_PER_SECOND)], env=cluster.environment,
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as preparation:
        if is_control:
            preparation.wait()
        read_statuses = []
        for _ in range(5):
            time.sleep(1)
            read_statuses.append(cluster.send_request("GET", "/v1/rows/1/1").status)
        write_status = cluster.send_request("PUT", "/v1/rows/2/1", {}).status
        cluster.run_sql("INSERT INTO ship VALUES (3, 1); INSERT INTO items (ship_id) VALUES (3)")
    if preparation.returncode:
        raise SetupError(f"prepare exited with {preparation.returncode}")
    return set(read_statuses) != {200} or write_status != 201, f"GET returned {read_statuses} and PUT {write_status}"


run_check(check)
