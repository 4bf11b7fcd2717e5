#!/usr/bin/python3
"""With a synchronous standby, a failover still takes back rows that SQL has been shown.

Steps: the shards' server has a synchronous standby. Shard 0 is cut over, and shard 1 is still a sink. The link to the standby
is cut. One client deletes a row of shard 1 on the source, and another sends a row API PATCH for shard 0, which gets 504.
Then the sink is read directly, and shard 0 through the proxy. The primary is stopped, the standby promoted, and both reads are
repeated. The control leaves the link intact until the failover.

Expected: no read goes backward. "A synchronous standby prevents the loss of any write that was acknowledged or shown"
(docs/postgresql-runbook.md), and docs/guarantees.md gives it as the remedy for a sink that goes backward. PostgreSQL
itself hides a commit until the standby has it.
Got: the deleted row reappears in the sink, and the value that the proxy has returned is lost for good.
"""
import time
from harness import SynchronousPair, find_key, run_scenario

MOVED, UNMOVED = find_key(0, 2), find_key(1, 2)
DEFINITION = f"""
CREATE TABLE shipments(id bigint, account_id bigint, status text NOT NULL DEFAULT 'old', PRIMARY KEY (id, account_id));
INSERT INTO shipments VALUES (1, {MOVED}), (2, {UNMOVED})"""


def run(environment, is_control):
    source, shards = environment.start_server("source", "source"), SynchronousPair(environment, "shards")
    source.run_sql(DEFINITION)
    environment.start_cluster(source.get_url(), shards.url)
    environment.copy_tables()
    environment.run_cli("cutover", "--shards", "0")

    def read_rows(server):
        sink_row_count = server.run_sql("SELECT count(*) FROM shard_1.shipments")[0][0]
        with environment.connect_proxy() as connection:
            return sink_row_count, connection.execute("SELECT status FROM shipments WHERE account_id = %s", [MOVED]).fetchone()[0]

    read_rows(shards.primary)
    environment.send_request("PATCH", f"/v1/rows/1/{MOVED}", {"status": "old"})
    if not is_control:
        shards.link.cut()
    with environment.connect_proxy() as connection:
        connection.execute("DELETE FROM shipments WHERE account_id = %s", [UNMOVED])
    patch_status = environment.send_request("PATCH", f"/v1/rows/1/{MOVED}", {"status": "new"})[0]
    deadline = time.monotonic() + 40
    while (before := read_rows(shards.primary)) != (0, "new") and time.monotonic() < deadline:
        time.sleep(0.5)
    environment.run_cli("pause", "shard/1", check=False)  # Otherwise the deleted row is visible only until the stream resumes.
    shards.fail_over()
    after = read_rows(shards.standby)
    return after[0] > before[0] or (before[1], after[1]) == ("new", "old"), (
        f"PATCH got {patch_status}; rows in the sink: {before[0]} before the failover, {after[0]} after; "
        f"status through the proxy: {before[1]!r} before, {after[1]!r} after")


run_scenario(run)
