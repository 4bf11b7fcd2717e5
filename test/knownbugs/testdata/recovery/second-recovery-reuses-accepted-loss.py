#!/usr/bin/env python3
"""After a second forced recovery, a backup's first --accept-data-loss counts again, and its restore erases later writes.

Usage: SCRIPT BINARY [--control]. The control omits the second forced recovery.
"""
from local_cluster import *


def check_restore(cluster, is_control):
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    cluster.require_cli("cutover")
    cluster.require_cli("finish", "--yes")

    def force_recovery():
        survivor, *lost_nodes = cluster.list_nodes("shard")
        cluster.stop_nodes(survivor)
        cluster.kill_nodes("source", *lost_nodes)
        cluster.replace_disks(None, *lost_nodes)
        cluster.start_nodes(survivor)
        for shard in range(cluster.shard_count):
            if not wait_until(lambda: cluster.run_cli("cluster", "recover", f"shard/{shard}", "--accept-data-loss")[0] == 0, 60):
                raise SetupError(f"cluster recover shard/{shard} did not succeed within 60 s")
        cluster.start_nodes(*lost_nodes)
        if not wait_until(lambda: not any(name.startswith("shard") for name in cluster.list_unready_nodes()), 40):
            raise SetupError(f"unready nodes: {cluster.list_unready_nodes()}")

    force_recovery()
    cluster.put_rows(range(200, 210), "recovered")

    def wait_for_total_rows(keys, status):
        if not wait_until(lambda: set(cluster.get_rows(keys, "total").values()) == {status}, 40):
            raise SetupError(f"the total table has {cluster.get_rows(keys, 'total')}, expected status={status}")

    def back_up_shards():
        cluster.stop_nodes("shard")
        cluster.copy_disks("backup", "shard")
        cluster.start_nodes("shard")

    back_up_shards()
    cluster.start_nodes("source")
    wait_for_total_rows(range(200, 210), "recovered")
    if not is_control:
        cluster.require_ready()
        time.sleep(3)
        force_recovery()
        cluster.start_nodes("source")
    cluster.require_ready()
    later_keys = range(300, 320)
    cluster.put_rows(later_keys, "later")
    wait_for_total_rows(later_keys, "later")
    cluster.stop_nodes("shard")
    cluster.replace_disks("backup", "shard")
    cluster.start_nodes("shard")
    time.sleep(15)
    print(cluster.run_cli("status")[1])
    total_values, write_side_values = (list(cluster.get_rows(later_keys, copy).values()) for copy in ["total", None])
    lost_row_count = sum("later" not in values for values in zip(total_values, write_side_values))
    return lost_row_count > 0, f"lost_row_count={lost_row_count} of 20; total table {set(total_values)}, write side {set(write_side_values)}"


run_scenario(check_restore)
