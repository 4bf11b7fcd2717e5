#!/usr/bin/python3
"""The copy of wide rows with a text key under a linguistic collation takes several times the splitter's `memory`.

Steps: create a table with a text primary key in an English collation, as most databases have by default. It has 100,000
narrow rows, and 4,000 rows of 1 MB whose keys share a prefix. Run `start` with the default `memory`, and watch
the nodes' resident memory for 100 s. No fault is injected. The control has the same rows under COLLATE "C".

Expected: each splitter stays near 2 GiB.
Got: a splitter takes over twice that, and the copy moves a few rows a second.
"""
import time
from harness import run_scenario

MEMORY_MEBIBYTES, TIMEOUT_SECONDS = 2048, 100


def measure_peak_memory(environment, is_control):
    environment.create_databases(f"""CREATE TABLE shipments (id text COLLATE "{'C' if is_control else 'en-x-icu'}" PRIMARY KEY,
            account_id bigint NOT NULL, document text COMPRESSION lz4);
        INSERT INTO shipments SELECT md5(number::text), number % 10 FROM generate_series(1, 100000) number;
        INSERT INTO shipments SELECT 'scan' || number, number % 10, repeat(md5(number::text), 31250) FROM generate_series(1, 4000) number;
        ANALYZE""")
    environment.create_cluster()
    environment.run_cli("start")
    start_time, is_ready, peak_mebibytes = time.monotonic(), False, 0
    while not is_ready and time.monotonic() - start_time < TIMEOUT_SECONDS and peak_mebibytes < 4 * MEMORY_MEBIBYTES:
        is_ready = environment.run_cli("wait", "--until", "ready", "--timeout", "1s", check=False).returncode == 0
        peak_mebibytes = max(environment.read_peak_memory().values())
    progress = [" ".join(line.split()) for line in environment.run_cli("status", check=False).stdout.splitlines() if line.startswith("Copy")]
    return peak_mebibytes > 1.5 * MEMORY_MEBIBYTES, (
        f"peak_mebibytes={peak_mebibytes}, is_ready={is_ready} after {time.monotonic() - start_time:.0f} s, {progress}")


run_scenario(measure_peak_memory)
