#!/usr/bin/python3
"""A restart of the shards' server that loses no commit makes the total table incomplete if a rollback is under way.

Steps: tablesplit reaches the shards' server with 20 ms of latency. After a full cutover, `rollback` runs, and the server
is restarted (immediate shutdown, fsync on) as soon as the total table has applied a fence. The script then polls `status`.
The control restarts the server in the same way without a rollback.

Expected: "A restart that loses nothing costs no repair" (docs/postgresql-capture.md), and "It continues. A handoff in
progress is aborted" (docs/postgresql-runbook.md).
Got: the total table becomes incomplete, and is repaired by comparing all rows of those shards. Until then the rollback is
refused, and the proxy cannot answer reads across shards. The passed verify is void too.
"""
import threading, time
from harness import DelayedLink, SetupError, run_scenario

DEFINITION = """
CREATE TABLE shipments(id bigint, account_id bigint, note text, PRIMARY KEY (id, account_id));
INSERT INTO shipments SELECT g, g % 100, md5(g::text) FROM generate_series(1, 100000) g"""


def run(environment, is_control):
    source, shards = environment.start_server("source", "source"), environment.start_server("shards", "shards")
    source.run_sql(DEFINITION)
    link = DelayedLink(shards.port, 0.02)
    environment.start_cluster(source.get_url(), f"postgresql://postgres@127.0.0.1:{link.port}/shards")
    environment.copy_tables()
    environment.run_cli("cutover")
    environment.run_cli("wait", "--until", "caught-up")
    [(ownership,)] = source.run_sql("SELECT oid::regclass::text FROM pg_class WHERE relname = 'ownership'")
    rollback = threading.Thread(target=lambda: is_control or environment.run_cli("rollback", check=False))
    rollback.start()
    with source.connect() as connection:
        while rollback.is_alive() and not connection.execute(f"SELECT 1 FROM {ownership} WHERE fence <> 0").fetchall():
            pass
    shards.run_pg_ctl("-m", "immediate", "restart")
    is_incomplete, deadline = False, time.monotonic() + 20
    while time.monotonic() < deadline and not is_incomplete:
        status = environment.send_request("GET", "/v1/status")[2]
        is_incomplete = any(sink["name"] == "total" and not sink["complete"] for sink in status["sinks"])
        is_incomplete = is_incomplete and not any(problem.startswith("total is unreachable") for problem in status["problems"] or [])
        time.sleep(0.05)
    rollback.join()
    sides = [shard["write_side"] for shard in status["shards"]]
    if "shard" not in sides:
        raise SetupError("the rollback had completed before the restart")
    return is_incomplete, f"write sides {sides}; phase {status['phase']}; the total table {'needs a repair' if is_incomplete else 'stayed complete'}"


run_scenario(run)
