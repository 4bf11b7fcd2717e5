#!/usr/bin/env python3
"""After the source nodes are restored before the first cutover, the repair deletes an acknowledged row that the shards had.

Usage: SCRIPT BINARY [--control]. The control restores only one node.
"""
from local_cluster import Cluster, run_scenario


def check_restore(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    cluster.back_up_nodes("backup", "source")
    cluster.put_rows([100], "later")
    cluster.require_cli("wait", "--until", "caught-up")
    cluster.restore_nodes("backup", "source-0" if is_control else "source")
    cluster.require_ready()
    cluster.require_cli("wait", "--until", "ready", "--timeout", "50s")
    row = cluster.get_row(100, "shards")
    return row != "later", f"the shards return {row!r} for the acknowledged row"


run_scenario(check_restore)
