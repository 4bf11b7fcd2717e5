"""Follows docs/postgresql-runbook.md from check to retirement, under the load of application.py.

Usage: PYTHONPATH=examples/python rehearse.py EXECUTABLE EMPTY_DIRECTORY

It fails if a command fails, if the application gets an error, or if a copy differs from the application's ledger.
"""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from psycopg_pool import ConnectionPool

from application import Client, Row
from router import Router, Table, compute_shard
from servers import PASSWORD, Server

SHARD_COUNT = 4
CLIENT_COUNT = 6
INDEXED_COLUMNS = ("id", "customer_id")
ROLES = f"""CREATE ROLE shop_owner LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE application LOGIN PASSWORD '{PASSWORD}';
    CREATE ROLE splitter LOGIN REPLICATION PASSWORD '{PASSWORD}';
    GRANT SET ON PARAMETER session_replication_role TO splitter;
    GRANT shop_owner TO splitter"""


class Rehearsal:
    def __init__(self, executable: str, directory: Path, cleanup: ExitStack) -> None:
        self.executable, self.directory, self.cleanup = executable, directory, cleanup
        self.source, self.shards = Server(directory / "source"), Server(directory / "shards")
        for server in (self.source, self.shards):
            cleanup.callback(server.stop)
            server.start()
            server.execute_sql("postgres", "postgres", ROLES)
        self.databases = [(self.source, "shop")] + [(self.shards, f"shard_{n}") for n in range(SHARD_COUNT)]
        for server, database in self.databases:
            server.execute_sql("postgres", "postgres", f"CREATE DATABASE {database} OWNER shop_owner")
        self.alter_source(Path(__file__).with_name("schema.sql").read_text())
        source, *shards = self.open_pools()
        self.clients = [Client(seed, Router("orders", source, shards)) for seed in range(CLIENT_COUNT)]
        for client in self.clients:
            cleanup.callback(client.stop_event.set)
            client.start()

    def open_pools(self) -> list[Table]:
        urls = [server.get_url("application", database) for server, database in self.databases]
        pools = [ConnectionPool(url, min_size=0, max_size=CLIENT_COUNT, timeout=5) for url in urls]
        return [Table(self.cleanup.enter_context(pool).connection) for pool in pools]

    def alter_source(self, statements: str) -> None:
        self.source.execute_sql("shop_owner", "shop", statements)

    def run_command(self, command: str) -> str:
        location = "--dir cluster" if command.startswith("cluster") else "--config cluster/cluster.yaml"
        start_time = time.monotonic()
        arguments = [self.executable, *command.split(), *location.split()]
        result = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True, timeout=300)
        output = result.stderr + ("" if command.startswith("export") else result.stdout)
        print(f"$ tablesplit {command}  # {time.monotonic() - start_time:.1f} s\n{output}", flush=True)
        result.check_returncode()
        return result.stdout

    @contextmanager
    def pause_clients(self) -> Iterator[list[Client]]:
        with ExitStack() as locks:
            for client in self.clients:
                locks.enter_context(client.lock)
            yield self.clients

    def wait_for_writes(self, write_count: int = 300) -> None:
        target_count = sum(client.write_count for client in self.clients) + write_count
        while sum(client.write_count for client in self.clients) < target_count:
            self.check_errors()
            time.sleep(0.05)

    def check_errors(self) -> None:
        errors = [error for client in self.clients for error in client.errors]
        assert not errors, f"the application got {len(errors)} errors: {errors[:5]}"

    def compare_copies(self, is_retired: bool = False) -> None:
        self.wait_for_writes()
        with self.pause_clients() as clients:
            self.check_errors()
            ledger = [row for client in clients for row in client.ledger.values()]
            assert len({row["id"] for row in ledger}) == len(ledger), "an id was issued twice"
            query = f"SELECT {', '.join(ledger[0])} FROM orders"
            if not is_retired:
                self.run_command("wait --until caught-up --timeout 60s")
                compare_rows("the total table", self.source.execute_sql("postgres", "shop", query), ledger)
                self.compare_index(ledger)
            for shard in range(SHARD_COUNT):
                expected = [row for row in ledger if compute_shard(str(row["customer_id"]), SHARD_COUNT) == shard]
                compare_rows(f"shard {shard}", self.shards.execute_sql("postgres", f"shard_{shard}", query), expected)
            write_count = sum(client.write_count for client in clients)
            latency = max(client.max_latency_seconds for client in clients)
            print(f"{len(ledger)} rows match after {write_count} writes; slowest request {latency:.2f} s", flush=True)
            for client in clients:
                client.max_latency_seconds = 0

    def compare_index(self, ledger: list[Row]) -> None:
        hits = [json.loads(line) for line in self.run_command("export --from search").splitlines()]
        actual, expected = ([{name: row[name] for name in INDEXED_COLUMNS} for row in rows] for rows in (hits, ledger))
        compare_rows("the index", actual, expected)

    def add_partition(self, month: int) -> None:
        bounds = f"FROM ('2026-{month}-01 00:00Z') TO ('2026-{month + 1}-01 00:00Z')"
        self.alter_source(f"CREATE TABLE orders_2026_{month:02} PARTITION OF orders FOR VALUES {bounds}")
        deadline = time.monotonic() + 60
        query = f"SELECT 1 FROM pg_class WHERE relname = 'orders_2026_{month:02}'"
        while not all(server.execute_sql("postgres", database, query) for server, database in self.databases):
            assert time.monotonic() < deadline, f"a shard lacks the partition of month {month} after 60 s"
            time.sleep(0.2)
        with self.pause_clients() as clients:
            for client in clients:
                client.months.append(month)

    def use_column(self, name: str, default: int) -> None:
        with self.pause_clients() as clients:
            for client in clients:
                client.added_defaults[name] = default
                for row in client.ledger.values():
                    row[name] = default

    def run_migration(self, statements: str) -> None:
        (self.directory / "migration.sql").write_text(statements)
        self.run_command("migrate migration.sql")


def compare_rows(copy_name: str, actual: list[Row], expected: list[Row]) -> None:
    assert len(actual) == len(expected), f"{copy_name} has {len(actual)} rows, expected {len(expected)}"
    actual_by_id = {row["id"]: row for row in actual}
    for row in expected:
        assert actual_by_id.get(row["id"]) == row, f"{copy_name} has {actual_by_id.get(row['id'])}, expected {row}"


def start_split(rehearsal: Rehearsal) -> None:
    rehearsal.wait_for_writes(1000)
    rehearsal.alter_source("INSERT INTO order_notes SELECT id, created_at FROM orders LIMIT 50 FOR SHARE SKIP LOCKED")
    rehearsal.cleanup.callback(rehearsal.run_command, "cluster down")
    rehearsal.run_command(
        f"cluster up --shards {SHARD_COUNT} --table orders --shard-key customer_id"
        f" --postgresql-source {rehearsal.source.get_url('splitter', 'shop')}"
        f" --postgresql-shards {rehearsal.shards.get_url('splitter', 'shard_{shard}')}"
    )
    for command in ("check", "start", "wait --until ready", "status"):
        rehearsal.run_command(command)
    rehearsal.add_partition(4)
    rehearsal.compare_copies()


def migrate_during_canary(rehearsal: Rehearsal) -> None:
    rehearsal.run_command("cutover --shards 0 --relax-constraints --dry-run")
    rehearsal.run_command("cutover --shards 0 --relax-constraints")
    rehearsal.compare_copies()
    rehearsal.run_migration(
        """ALTER TABLE orders ADD COLUMN priority int NOT NULL DEFAULT 3, ADD seen_at timestamptz DEFAULT now();
        ALTER TYPE order_status ADD VALUE 'returned' BEFORE 'shipped';
        ALTER TABLE orders ADD valid_until date DEFAULT 'infinity';
        CREATE INDEX ON orders (priority);"""
    )
    rehearsal.use_column("priority", 3)
    for client in rehearsal.clients:
        client.statuses.append("returned")
    rehearsal.compare_copies()
    rehearsal.run_command("rollback")
    rehearsal.compare_copies()


def cut_over(rehearsal: Rehearsal) -> None:
    for command in ("verify", "cutover --dry-run", "cutover", "verify"):
        rehearsal.run_command(command)
    rehearsal.add_partition(5)
    rehearsal.run_migration("BEGIN;\nALTER TABLE public.orders DROP COLUMN legacy_code;\nCOMMIT;\n")
    # The rows that the shards insert before the migration must get 5 in every copy, as the older rows do.
    rehearsal.alter_source("ALTER TABLE orders ADD COLUMN rating int DEFAULT 5, ALTER rating SET DEFAULT 7")
    rehearsal.wait_for_writes()
    rehearsal.run_command("status")
    with rehearsal.pause_clients():  # The ledger could not tell which default a concurrent insert gets.
        rehearsal.run_command("migrate")
        rehearsal.use_column("rating", 5)
    rehearsal.compare_copies()
    for command in ("check", "verify", "status"):
        rehearsal.run_command(command)


def finish_split(rehearsal: Rehearsal) -> None:
    rehearsal.run_command("finish --yes")
    rehearsal.add_partition(6)
    rehearsal.compare_copies()
    for command in ("status", "cluster down", "retire --yes"):
        rehearsal.run_command(command)
    for server, database in rehearsal.databases:
        query = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"
        remaining = server.execute_sql("postgres", database, query)
        assert not remaining, f"retire left {remaining} in {database}"
    with rehearsal.pause_clients() as clients:
        rehearsal.source.stop()
        rehearsal.shards.stop()
        rehearsal.shards.start()
        _, *shards = rehearsal.open_pools()
        for client in clients:
            client.router = Router("orders", None, shards)
    rehearsal.compare_copies(is_retired=True)


def main() -> None:
    with ExitStack() as cleanup:
        rehearsal = Rehearsal(sys.argv[1], Path(sys.argv[2]), cleanup)
        for run_phase in (start_split, migrate_during_canary, cut_over, finish_split):
            run_phase(rehearsal)


if __name__ == "__main__":
    main()
