#!/usr/bin/env python3
"""Both tables are restored to a cutover after `abort`: a refused `abort` is repeated, and no write reaches the total table.

Usage: SCRIPT BINARY [--control]. The control leaves out `abort`.
"""
from local_cluster import Cluster, run_scenario, wait_until


def check_restore(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    cluster.require_cli("cutover")
    cluster.back_up_nodes("backup", "source", "shard")
    cluster.require_cli("wait", "--until", "caught-up")
    cluster.require_cli("rollback")
    if not is_control:
        cluster.require_cli("abort")
    cluster.restore_nodes("backup", "source", "shard")
    cluster.require_ready()
    cluster.put_rows([1], "later")
    has_row = wait_until(lambda: cluster.get_row(1, "total") == "later", 20)
    return not has_row, f"the total table returns {cluster.get_row(1, 'total')!r}"


run_scenario(check_restore)
