#!/usr/bin/python3
"""The copy of one row with a 150 MiB value takes quadratic time, and blocks the stream to its shard meanwhile.

Steps: create a table of 1,000 rows, of which one has a bytea of 150 MiB. Run `start`, and keep updating another row of the
same shard and reading it there. No fault is injected. The control has 150 values of 1 MiB.

Expected: the copy takes seconds, as the stream does for the same value, and each update is on the shard within 5 s.
Got: the copy takes about 30 s, and no update arrives meanwhile. At 200 MiB it exceeds its commit timeout, and takes 2 minutes.
"""
import time
from harness import run_scenario

TIMEOUT_SECONDS, MAX_LAG_SECONDS = 150, 5


def measure_lag(environment, is_control):
    row_count, value_mebibytes = (150, 1) if is_control else (1, 150)
    environment.create_databases(f"""CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, weight int,
            document bytea COMPRESSION lz4);
        INSERT INTO shipments (account_id) SELECT 1 FROM generate_series(1, 1000);
        UPDATE shipments SET document = repeat('abcdefgh', {value_mebibytes << 17})::bytea WHERE id <= {row_count}""")
    environment.create_cluster()
    environment.run_cli("start")
    start_time, max_lag_seconds, weight, is_ready = time.monotonic(), 0, 0, False
    while not is_ready and time.monotonic() - start_time < TIMEOUT_SECONDS:
        weight, write_time = weight + 1, time.monotonic()
        environment.run_on_source("UPDATE shipments SET weight = %s WHERE id = 1000", [weight])
        while time.monotonic() - start_time < TIMEOUT_SECONDS and not any(
                environment.run_on_shard(shard, "SELECT 1 FROM shipments WHERE id = 1000 AND weight = %s", [weight]) for shard in range(2)):
            time.sleep(0.1)
        max_lag_seconds = max(max_lag_seconds, time.monotonic() - write_time)
        is_ready = environment.run_cli("wait", "--until", "ready", "--timeout", "1s", check=False).returncode == 0
    return max_lag_seconds > 2 * MAX_LAG_SECONDS, (
        f"max_lag_seconds={max_lag_seconds:.1f}, is_ready={is_ready} after {time.monotonic() - start_time:.0f} s")


run_scenario(measure_lag)
