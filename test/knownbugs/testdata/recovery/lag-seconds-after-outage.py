#!/usr/bin/python3
"""P39, P98: lag_seconds is below the age of a write that the index lacks, while or after the write side is down. The control stops no node."""
import itertools, threading
from local_cluster import *


def run_case(cluster, is_control):
    cluster.start_split()
    cluster.require_cli("cutover")
    for key in range(1, 4):
        acknowledged_at, stop_event, samples = [], threading.Event(), []

        def write_rows():
            while not stop_event.is_set() and cluster.put_row(key, str(len(acknowledged_at)), timeout=1)[0] in (200, 201):
                acknowledged_at.append(time.time())

        def sample_lag(seconds):
            deadline = time.time() + seconds
            while (start := time.time()) < deadline:
                status, body, _ = cluster.send_request("POST", "/v1/search", {"filter": {"account_id": key}})
                if status == 200 and body["complete"] and (missing := acknowledged_at[int(body["hits"][0]["row"]["status"]) + 1:]):
                    samples.append((round(start - missing[0], 1), round(body["lag_seconds"], 1)))
                time.sleep(0.1)

        threading.Thread(target=write_rows, daemon=True).start()
        time.sleep(1)
        if not is_control:
            cluster.kill_nodes("shard")
        stop_event.set()
        sample_lag(12)
        cluster.start_nodes("shard")
        sample_lag(4)
        if is_control or any(age - lag > 5 for age, lag in samples):
            break
    return any(age - lag > 5 for age, lag in samples), f"(age of the oldest missing write, lag_seconds): {samples[::8]} {samples[-3:]}"


run_scenario(run_case)
