#!/usr/bin/python3
"""The index cannot apply a takeover, or any later write, while the previous write side is down.

Usage: SCRIPT BINARY [--control]. In the control the source keeps running.
"""
import time
from local_cluster import SetupError, run_scenario, wait_until


def check_index(cluster, is_control):
    cluster.import_rows(range(1, 11), "initial")
    cluster.start_split()
    for command in "cutover", "rollback":
        if not wait_until(lambda: cluster.run_cli(command)[0] == 0, 40, 1):
            raise SetupError(f"{command} failed")
    cluster.back_up_nodes("backup", "source")
    cluster.put_rows([1], "middle")
    cluster.require_cli("wait", "--until", "caught-up")
    cluster.require_cli("pause", "search")
    cluster.restore_nodes("backup", "source")
    cluster.require_ready()
    cluster.put_rows([2], "taken")
    time.sleep(3)
    if not is_control:
        cluster.stop_nodes("source")
    cluster.require_cli("resume", "search")
    cluster.put_rows([3], "new")
    is_current = wait_until(lambda: cluster.get_row(3, "search") == "new", 40)
    errors = [line for name in cluster.list_nodes("splitter") for line in cluster.read_log(name).splitlines() if "previous write side" in line]
    return not is_current, f"is_current={is_current}, problems={cluster.get_status().get('problems')}, log={errors[-1:]}"


run_scenario(check_index, shard_count=1)
