#!/usr/bin/python3
"""Runs `tablesplit bench --store postgresql`, and prints where the time of each step went.

Usage: scripts/profile-postgresql-cycle.py WORKLOAD [BENCH_FLAG...]
Needs Linux, psycopg 3, and tablesplit and PostgreSQL on PATH. The disk and idle figures are those of the whole machine.
journal/where-time-goes-postgresql.md explains the output.
"""

import collections
import contextlib
import dataclasses
import datetime
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

import psycopg

SAMPLE_INTERVAL_SECONDS = 0.25
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

SESSION_QUERY = """SELECT pid, backend_type, application_name, state, coalesce(wait_event, 'CPU')
    FROM pg_stat_activity WHERE pid <> pg_backend_pid()"""
# It takes no lock on the shards' tables.
SHARD_QUERY = """SELECT relnamespace, pg_stat_get_tuples_inserted(oid),
    (SELECT count(*) FROM pg_index WHERE indrelid = pg_class.oid AND indisvalid)
    FROM pg_class WHERE relname = 'shipments'"""


@dataclasses.dataclass
class Sample:
    time: float
    # counters has the seconds and bytes that were used since the previous sample, by kind.
    counters: collections.Counter
    # waits counts the active sessions by kind and wait event.
    waits: collections.Counter
    # shards maps a shard's schema to its counts of inserted rows and of valid indexes.
    shards: dict


def read_machine_counters():
    cpu_ticks = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    disks = [line.split() for line in pathlib.Path("/proc/diskstats").read_text().splitlines()]
    disks = [fields for fields in disks if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", fields[2])]
    return collections.Counter(
        idle=(cpu_ticks[3] + cpu_ticks[4]) / TICKS_PER_SECOND,
        steal=cpu_ticks[7] / TICKS_PER_SECOND,
        disk_bytes=sum(int(fields[9]) * 512 for fields in disks),
        disk_busy=max(int(fields[12]) / 1000 for fields in disks),
    )


def classify_session(side, backend_type, application_name):
    if backend_type == "walsender":
        return "sender"
    if backend_type not in ("client backend", "parallel worker"):
        return "background"
    return side if application_name.startswith("tablesplit") else "app"


class Sampler:
    def __init__(self, directory, bench_pid):
        self.directory = directory
        self.samples = []
        self.connections = []
        self.process_kinds = {bench_pid: "generator"}
        self.process_seconds = {}
        self.machine_counters = read_machine_counters()

    def connect(self):
        """Connects to each server once all of them run. Of a server's databases it sees the last."""
        for path in self.directory.glob("*/nodes.json"):
            password = (path.parent / "postgresql-0.password").read_text().strip()
            urls = re.findall(r"postgresql://\S+", (path.parent / "cluster.yaml").read_text())
            self.connections = [
                psycopg.connect(url, password=password, application_name="tablesplit_profile", autocommit=True)
                for url in {url.split("/")[2]: url for url in urls}.values()]

    def find_processes(self):
        for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                command = path.read_text()
                if str(self.directory) in command and (match := re.search(r"--name\0([a-z]+)|(pgbouncer)", command)):
                    self.process_kinds[int(path.parent.name)] = match[1] or "proxy"

    def take_sample(self):
        if not self.connections:
            self.connect()
        if len(self.samples) % 20 == 0:
            self.find_processes()
        sample = Sample(time.time(), collections.Counter(), collections.Counter(), {})
        for index, connection in enumerate(self.connections):
            for pid, backend_type, application_name, state, event in connection.execute(SESSION_QUERY):
                kind = classify_session("shard" if index else "source", backend_type, application_name)
                self.process_kinds[pid] = kind
                if state == "active" and kind in ("app", "source", "shard") and event != "PgSleep":
                    sample.waits[kind, event] += 1
            for schema, row_count, index_count in connection.execute(SHARD_QUERY) if index else ():
                sample.shards[index, schema] = row_count, index_count
        for pid, kind in list(self.process_kinds.items()):
            try:
                fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            except OSError:
                del self.process_kinds[pid]
                continue
            seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
            sample.counters[kind] += seconds - self.process_seconds.get(pid, 0)
            self.process_seconds[pid] = seconds
        machine_counters = read_machine_counters()
        sample.counters.update(machine_counters - self.machine_counters)
        self.machine_counters = machine_counters
        self.samples.append(sample)


def format_percentiles(times):
    times = sorted(times)
    return "/".join(f"{times[int((len(times) - 1) * share)]:.1f}" for share in (0.5, 0.9, 1))


def print_copy_progress(samples, start_time):
    """Prints when 50%, 90% and all of the shards had a table and all indexes, and when those shares of rows were in."""
    if not (final_shards := samples[-1].shards):
        return
    created_times, indexed_times = {}, {}
    for sample in samples:
        for shard, (_, index_count) in sample.shards.items():
            created_times.setdefault(shard, sample.time - start_time)
            if index_count == final_shards[shard][1]:
                indexed_times.setdefault(shard, sample.time - start_time)
    row_counts = [(sum(rows for rows, _ in sample.shards.values()), sample.time - start_time) for sample in samples]
    row_times = [next(seconds for rows, seconds in row_counts if rows >= share * row_counts[-1][0])
                 for share in (0.01, 0.5, 0.9)]
    print(f"{len(final_shards)} shards created {format_percentiles(created_times.values())} "
          f"indexed {format_percentiles(indexed_times.values())} rows 1%/50%/90% "
          + "/".join(f"{seconds:.1f}" for seconds in row_times))


def sum_counters(counters):
    return sum(counters, collections.Counter())


def format_waits(samples, kind):
    waits = sum_counters(sample.waits for sample in samples)
    events = [f"{event} {count / len(samples):.1f}" for (other, event), count in waits.most_common() if other == kind]
    return f"{kind}: {', '.join(events[:3])}"


def print_report(report, samples):
    load_start = datetime.datetime.fromisoformat(report["load_start_time"]).timestamp()
    kinds = "app proxy generator source sender shard background splitter search gateway idle steal".split()
    print("step seconds p50/p99/max |", *kinds, "| MB/s busy%")
    wait_lines = []
    for step in report["steps"]:
        start_time, writes = load_start + step["start_seconds"], step["writes"]
        step_samples = [sample for sample in samples if start_time < sample.time <= start_time + step["seconds"]]
        print(f"{step['name']} {step['seconds']:.1f} "
              f"{writes['p50_ms']:.1f}/{writes['p99_ms']:.0f}/{writes['max_ms']:.0f}", end="")
        if len(step_samples) >= 4:
            totals = sum_counters(sample.counters for sample in step_samples[1:])
            seconds = step_samples[-1].time - step_samples[0].time
            print(" |", *(f"{totals[kind] / seconds:.1f}" for kind in kinds),
                  f"| {totals['disk_bytes'] / seconds / 1e6:.0f} {totals['disk_busy'] / seconds * 100:.0f}", end="")
            if step["name"] in ("copy", "wait"):
                wait_lines.append(step["name"] + " " + "; ".join(
                    format_waits(step_samples, kind) for kind in ("app", "source", "shard")))
        print()
        if step["name"] == "copy":
            print_copy_progress(step_samples, start_time)
    print(*wait_lines, sep="\n")
    print(f"valid {report['valid']} anomalies {report['anomaly_count']} max_lag {report['max_lag_seconds']:.1f} "
          f"p99 {report['baseline_write_p99_ms']:.1f} then {report['copy_write_p99_ms']:.1f}")
    print("; ".join(violation[:70] for violation in report["violations"] or ())[:280])


def main():
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = pathlib.Path(directory_name)
        directory.chmod(0o755)  # The servers run as another user.
        report_path = directory / "report.json"
        bench = subprocess.Popen(
            ["tablesplit", "bench", "--store", "postgresql", "--report", report_path, "--workload", *sys.argv[1:]],
            env=os.environ | {"TMPDIR": directory_name}, stdout=sys.stderr)
        sampler = Sampler(directory, bench.pid)
        while bench.poll() is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            with contextlib.suppress(psycopg.OperationalError, FileNotFoundError):  # The cluster starts or stops.
                sampler.take_sample()
        print_report(json.loads(report_path.read_text()), sampler.samples)


if __name__ == "__main__":
    main()
