#!/usr/bin/python3
"""Under a deferrable primary key, the splitter's memory grows with a transaction that updates one wide row repeatedly.

Steps: split a table with a deferrable primary key. In one transaction, raise a counter 1,500 times in one row that has a
document of 1 MB. No fault is injected. The control updates 1,500 such rows once each, which logs as many bytes.

Expected: the splitter stays within `memory`.
Got: it takes about 4 MB for each update, several times `memory` in all. A splitter that is killed for that decodes the same
transaction again after its restart.
"""
import time
from harness import run_scenario

UPDATE_COUNT, MEMORY_MEBIBYTES = 1500, 2048


def measure_peak_memory(environment, is_control):
    row_count = UPDATE_COUNT if is_control else 1
    environment.create_databases(f"""CREATE TABLE shipments (id bigint, account_id bigint, scan_count int NOT NULL DEFAULT 0,
            document text COMPRESSION lz4, PRIMARY KEY (account_id, id) DEFERRABLE);
        INSERT INTO shipments SELECT number, 1, 0, repeat(md5(number::text), 31250) FROM generate_series(1, {row_count}) number""")
    environment.create_cluster()
    environment.copy_tables(timeout=100)
    environment.run_on_source(f"""DO $$ BEGIN FOR number IN 1..{UPDATE_COUNT} LOOP
        UPDATE shipments SET scan_count = scan_count + 1 WHERE account_id = 1 AND id = 1 + number % {row_count}; END LOOP; END $$""")
    deadline, is_caught_up, peak_mebibytes = time.monotonic() + 100, False, 0
    while not is_caught_up and time.monotonic() < deadline and peak_mebibytes < 4 * MEMORY_MEBIBYTES:
        time.sleep(0.5)
        is_caught_up = UPDATE_COUNT == sum(
            environment.run_on_shard(shard, "SELECT coalesce(sum(scan_count), 0) FROM shipments")[0][0] for shard in range(2))
        peak_mebibytes = max(environment.read_peak_memory().values())
    return peak_mebibytes > 1.5 * MEMORY_MEBIBYTES, f"peak_mebibytes={peak_mebibytes}, is_caught_up={is_caught_up}"


run_scenario(measure_peak_memory)
