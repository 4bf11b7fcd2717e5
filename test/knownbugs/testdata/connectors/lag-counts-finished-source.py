#!/usr/bin/python3
"""After `finish`, a source that is down makes searches and exports report a growing lag, although they are current.

Steps: split a PostgreSQL table, cut over and finish. Make the source's database refuse connections, and wait 10 s. PUT a
row, and search until the index has it. Export from the shards. --control leaves the source up.

Expected: `lag_seconds` 0 in both, since the index has every write, and the shards are the write sides themselves.
Got: over 10 s, rising for as long as the source is down. A dashboard that tests the field treats the index as stale for good.
"""
import json
import time

from harness import SetupError, run_check, wait_until


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql("CREATE TABLE ship (id bigint, account bigint, PRIMARY KEY (id, account))")
    cluster.start_nodes_on_postgresql("ship", "account")
    cluster.start_split()
    cluster.run_handoff("cutover")
    cluster.require_cli("finish", "--yes")
    if not is_control:
        cluster.run_sql("ALTER DATABASE source ALLOW_CONNECTIONS false", "postgres")
        cluster.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'source'", "postgres")
    time.sleep(10)
    if cluster.send_request("PUT", "/v1/rows/1/1", {}).status != 201:
        raise SetupError("the PUT failed")
    if not wait_until(lambda: cluster.send_request("POST", "/v1/search", {}).body.get("total") == 1, 5):
        raise SetupError("the index did not get the row within 5 s")
    search_lag = cluster.send_request("POST", "/v1/search", {}).body["lag_seconds"]
    export_lag = json.loads(cluster.require_cli("export", "--from", "shards", "--json", "--output", "rows.jsonl").stdout)["lag_seconds"]
    return max(search_lag, export_lag) > 8, f"lag_seconds is {search_lag:.1f} in the search and {export_lag:.1f} in the export, expected 0"


run_check(check)
