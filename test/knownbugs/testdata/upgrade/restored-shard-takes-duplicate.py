#!/usr/bin/python3
"""A shard that is restored from before a unique index takes a duplicate before it has the index again.

--control makes the backup after the migration."""
import os
import pathlib
import shutil

from harness import Cluster, run_scenario, wait_until


def check_duplicate(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.create_on_postgresql(cluster.new, """CREATE TABLE loads (account bigint, id bigint, code text, PRIMARY KEY (account, id));
        INSERT INTO loads SELECT i, i, i FROM generate_series(1, 20) i""", has_shard_server=True)
    cluster.start_split()
    cluster.require_cli("cutover")
    server, backup_directory = cluster.shards, cluster.root + "/backup"
    migration = pathlib.Path(cluster.root, "migration.sql")
    migration.write_text("CREATE UNIQUE INDEX by_code ON loads (account, code)")
    if is_control:
        cluster.require_cli("migrate", str(migration))
    server.run_tool("pg_basebackup", "-d", server.get_url("postgres"), "-D", backup_directory, "-c", "fast", "-N")
    if not is_control:
        cluster.require_cli("migrate", str(migration))
    server.control("-m", "immediate", "stop")
    shutil.rmtree(server.data_directory)
    os.rename(backup_directory, server.data_directory)
    server.control("start")
    statuses: list[int] = []

    def put_duplicate() -> bool:
        statuses.append(cluster.send_request("PUT", "/v1/rows/1/99", {"code": "1"})[0])
        return statuses[-1] in (200, 201, 400)

    wait_until(put_duplicate, 120, "the shard to reopen")
    return statuses[-1] != 400, f"the duplicate got HTTP status {statuses[-1]}, expected 400"


run_scenario(check_duplicate)
