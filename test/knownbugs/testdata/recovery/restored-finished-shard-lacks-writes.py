#!/usr/bin/env python3
"""With the source down and the splitters restarted, restored shards of a finished split serve old rows.

Usage: SCRIPT BINARY [--control]. The control keeps the source running.
"""
from local_cluster import Cluster, run_scenario


def check_restore(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    cluster.require_cli("cutover")
    cluster.require_cli("finish", "--yes")
    cluster.back_up_nodes("backup", "shard")
    cluster.put_rows([1], "later")
    cluster.require_cli("wait", "--until", "caught-up")
    if not is_control:
        cluster.stop_nodes("source", "splitter")
        cluster.start_nodes("splitter")
    cluster.restore_nodes("backup", "shard")
    cluster.require_ready()
    row = cluster.get_row(1)
    return row == "initial", f"a write-side read returns {row!r}, and the last acknowledged value is 'later'"


run_scenario(check_restore)
