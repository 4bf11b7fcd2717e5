"""Usage: failures.py SILENT_URL SHARD_URL, after a cutover to one shard."""

import enum
import sys
import threading
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from unittest import mock

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[3] / "examples" / "python"))
from router import Router, Table

SILENT_URL, SHARD_URL = sys.argv[1:]
SILENT, SHARD = Table(lambda: psycopg.connect(SILENT_URL)), Table(lambda: psycopg.connect(SHARD_URL))
INSERT = "INSERT INTO shipments (shipment_id, account_id) VALUES (%s, 7)"


def count_rows(connection: psycopg.Connection, shipment_id: int) -> int:
    return connection.execute("SELECT count(*) FROM shipments WHERE shipment_id = %s", [shipment_id]).fetchone()[0]


class RouterTest(unittest.TestCase):
    router = Router("shipments", None, [SHARD])

    def assert_rolled_back(
        self, shipment_id: int, expected_error: type[Exception], end_body: Callable[[psycopg.Connection], object]
    ) -> None:
        calls = []

        def insert_row(connection: psycopg.Connection) -> None:
            calls.append(connection.execute(INSERT, [shipment_id]))
            if len(calls) == 1:
                end_body(connection)

        with self.assertRaises(expected_error):
            self.router.run_transaction(7, insert_row)
        self.assertEqual(len(calls), 1)
        self.assertEqual(self.router.run_transaction(7, lambda connection: count_rows(connection, shipment_id)), 0)

    def test_caught_error_is_reported(self) -> None:
        for statement in ("SELECT 1 / 0", "SELECT pg_terminate_backend(pg_backend_pid())"):
            with self.subTest(statement):
                self.assert_rolled_back(1, psycopg.Error, lambda c: self.assertRaises(psycopg.Error, c.execute, statement))

    def test_rollback_is_not_retried(self) -> None:
        def raise_rollback(_: psycopg.Connection) -> None:
            raise psycopg.Rollback()

        self.assert_rolled_back(2, psycopg.Rollback, raise_rollback)

    def test_key_is_its_sql_value(self) -> None:
        account = enum.Enum("Account", {"FIRST": "7"}, type=str).FIRST
        router = Router("shipments", None, [Table(lambda: psycopg.connect(SHARD_URL, client_encoding="SQL_ASCII"))])
        self.assertEqual(self.router.run_transaction(account, lambda connection: count_rows(connection, 3)), 0)
        self.assertEqual(router.run_transaction(7, lambda connection: count_rows(connection, 3)), 0)
        self.assertRaises(TypeError, self.router.run_transaction, None, print)

    def test_probe_sends_nothing_on_the_connection_of_another_attempt(self) -> None:
        is_checking, is_probing, has_probed = threading.Event(), threading.Event(), threading.Event()
        with psycopg.connect(SHARD_URL, autocommit=True) as connection:

            @contextmanager
            def connect_probe() -> Iterator[psycopg.Connection]:
                is_checking.wait()
                is_probing.set()
                try:
                    yield connection
                finally:
                    has_probed.set()

            def check_slowly(*_: object) -> str:
                self.assertFalse(is_checking.is_set())
                is_checking.set()
                is_probing.wait()
                return "7"

            router = Router("shipments", Table(lambda: nullcontext(connection)), [Table(connect_probe)])
            with mock.patch.object(router, "_check_side", side_effect=check_slowly) as check_side:
                router.run_transaction(7, lambda _: has_probed.wait())
            self.assertEqual(check_side.call_count, 1)

    def test_silent_source_is_left(self) -> None:
        Router("shipments", SILENT, [SHARD]).run_transaction(7, lambda connection: connection.execute(INSERT, [4]))
        self.assertEqual(self.router.run_transaction(7, lambda connection: count_rows(connection, 4)), 1)

    def test_silent_write_side_times_out(self) -> None:
        router = Router("shipments", SILENT, [SILENT], timeout_seconds=1)
        self.assertRaisesRegex(psycopg.OperationalError, "no write side responded", router.run_transaction, 7, print)


unittest.main(argv=sys.argv[:1])
