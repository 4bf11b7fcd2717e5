#!/usr/bin/env python3
"""With the source and the controller down, restored shards of a finished split serve old rows.

Usage: SCRIPT BINARY [--control]. The control keeps the controller running.
"""
import time
from local_cluster import Cluster, run_scenario


def check_restore(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    cluster.require_cli("cutover")
    cluster.require_cli("finish", "--yes")
    cluster.back_up_nodes("backup", "shard")
    cluster.restore_nodes(None, "shard")
    cluster.require_ready()
    cluster.put_rows([1], "later")
    cluster.require_cli("wait", "--until", "ready", "--timeout", "50s")
    time.sleep(1)
    cluster.stop_nodes(*(["source"] if is_control else ["source", "controller"]))
    cluster.restore_nodes("backup", "shard")
    time.sleep(3)
    row = cluster.get_row(1)
    return row == "initial", f"a write-side read returns {row!r}, and the last acknowledged value is 'later'"


run_scenario(check_restore)
