#!/usr/bin/python3
"""A gateway that is upgraded from PREVIOUS_BINARY (16ef26f) during pg_dump serves no row. --control starts the dump afterwards."""
import subprocess
import time

from harness import Cluster, run_scenario, wait_until


def start_dump(cluster: Cluster) -> None:
    """Starts a pg_dump that blocks on its unread stdout, like the dump of a large table."""
    cluster.children.append(subprocess.Popen(["pg_dump", "--data-only", cluster.source.get_url("source")], stdout=subprocess.PIPE))
    query = "SELECT FROM pg_stat_activity WHERE application_name = 'pg_dump' AND starts_with(query, 'COPY')"
    wait_until(lambda: cluster.source.run_sql("source", query), 20, "pg_dump to copy rows")


def check_read(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.create_on_postgresql(cluster.old, """CREATE TABLE loads (id bigint, account bigint, label text, PRIMARY KEY (id, account));
        INSERT INTO loads SELECT i, i, repeat('x', 500) FROM generate_series(1, 2000) i""")
    cluster.start_split()
    if not is_control:
        start_dump(cluster)
    cluster.stop_nodes("gateway-0")
    cluster.start_node("gateway-0", cluster.new)
    time.sleep(5)
    if is_control:
        cluster.wait_until_ready("gateway-0")
        start_dump(cluster)
    status = cluster.send_request("GET", "/v1/rows/1/1")[0]
    return status != 200, f"GET status={status}"


run_scenario(check_read)
