#!/usr/bin/python3
"""After an abort, the nodes and the shards are restored to the cutover while the intact source is down. --control leaves it up."""
import os
import shutil
import subprocess
import time

from harness import Cluster, run_scenario, wait_until


def check_source(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.create_on_postgresql(cluster.new, """CREATE TABLE loads (id bigint, account bigint, label text, PRIMARY KEY (id, account));
        INSERT INTO loads SELECT i, i, 'old' FROM generate_series(1, 20) i""", has_shard_server=True)
    source, shards, names = cluster.source, cluster.shards, list(cluster.pids)

    def stop_all() -> None:
        cluster.stop_nodes(*names)
        shards.control("-m", "fast", "stop")

    def start_all() -> None:
        shards.control("start")
        for name in names:
            cluster.start_node(name)

    cluster.start_split()
    cluster.require_cli("cutover")
    stop_all()
    directories = [path for path in [shards.data_directory, *map(cluster.get_data_directory, names)] if os.path.exists(path)]
    for directory in directories:
        subprocess.run(["cp", "-a", directory, directory + ".backup"], check=True)
    start_all()
    cluster.wait_until_ready(*names)
    cluster.require_cli("wait", "--until", "caught-up")
    wait_until(lambda: cluster.run_cli("rollback")[0] == 0, 60, "the rollback")
    cluster.require_cli("abort")
    source.run_sql("source", "UPDATE loads SET label = 'new'")
    stop_all()
    if not is_control:
        source.control("-m", "fast", "stop")
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(directory + ".backup", directory)
    start_all()
    time.sleep(15)
    if not is_control:
        source.control("start")
    time.sleep(20)
    row_count = source.run_sql("source", "SELECT count(*) FROM loads WHERE label = 'new'")[0][0]
    return row_count != 20, f"the source has {row_count} of 20 committed updates"


run_scenario(check_source)
