"""A plain SQL application that keeps a ledger of its acknowledged writes. It retries nothing itself."""

import random
import threading
import time
from datetime import datetime, timedelta, timezone
from typing import Any

from psycopg.rows import dict_row
from psycopg.types.json import Jsonb

from router import Connection, Router

Row = dict[str, Any]
BY_KEY = "WHERE id = %(id)s AND created_at = %(old_created_at)s"


class Client(threading.Thread):
    """Writes its own rows of shared customers, so the ledger has exactly one expected value for each row."""

    def __init__(self, seed: int, router: Router) -> None:
        super().__init__(daemon=True)
        self.router = router
        self.random = random.Random(seed)
        self.ledger: dict[int, Row] = {}
        self.errors: list[str] = []
        self.write_count = 0
        self.max_latency_seconds = 0.0
        self.months = [1, 2, 3]
        self.statuses = ["placed", "paid", "shipped"]
        self.added_defaults: Row = {}
        # The driver holds this lock to compare the ledger with the tables, or to change the settings above.
        self.lock = threading.RLock()
        self.stop_event = threading.Event()

    def run(self) -> None:
        operations = [self.insert_order] * 3 + [self.update_order] * 5 + [self.delete_order, self.read_order]
        while not self.stop_event.wait(0.01):
            with self.lock:
                operation = self.random.choice(operations) if self.ledger else self.insert_order
                start_time = time.monotonic()
                try:
                    operation()
                except Exception as error:
                    self.errors.append(f"{operation.__name__}: {error!r}"[:600])
                self.max_latency_seconds = max(self.max_latency_seconds, time.monotonic() - start_time)

    def generate_values(self) -> Row:
        month = datetime(2026, self.random.choice(self.months), 1, tzinfo=timezone.utc)
        # One value in twenty is large enough for the TOAST table.
        text = self.random.randbytes(4000 if self.random.random() < 0.05 else 8).hex()
        return {
            "created_at": month + timedelta(microseconds=self.random.randrange(27 * 86400 * 10**6)),
            "reference": self.random.randbytes(8).hex(),
            "status": self.random.choice(self.statuses),
            "attributes": {"text": text, "größe": [self.random.getrandbits(70), None, {"a\"b": True}]},
            "tags": self.random.choice([None, [], ["gift", 'a,"b}', "NULL", None], [text[:4]]]),
            "quantities": [self.random.randrange(-5, 99999) for _ in range(self.random.randrange(4))],
        } | {name: self.random.randrange(100) for name in self.added_defaults}

    def execute_statement(self, statement: str, old_row: Row, values: Row) -> Row:
        parameters = values | {"id": old_row.get("id"), "old_created_at": old_row["created_at"]}
        if "attributes" in values:
            parameters["attributes"] = Jsonb(values["attributes"])

        def fetch_row(connection: Connection) -> Row:
            [row] = connection.cursor(row_factory=dict_row).execute(statement, parameters, prepare=False)
            return row

        return self.router.run_transaction(old_row["customer_id"], fetch_row)

    def insert_order(self) -> None:
        values = self.generate_values() | {"customer_id": 1 + int(200 * self.random.random() ** 3)}
        placeholders = ", ".join(f"%({name})s" for name in values)
        statement = f"INSERT INTO orders ({', '.join(values)}) VALUES ({placeholders}) RETURNING id"
        row = values | self.execute_statement(statement, values, values) | {"revision": 0, "updated_at": None}
        assert row["id"] not in self.ledger, f"id {row['id']} was issued twice"
        self.ledger[row["id"]] = row
        self.write_count += 1

    def update_order(self) -> None:
        row = self.choose_row()
        values = dict(self.random.sample(list(self.generate_values().items()), 2))
        assignments = ", ".join(f"{name} = %({name})s" for name in values)
        returned = self.execute_statement(f"UPDATE orders SET {assignments} {BY_KEY} RETURNING updated_at", row, values)
        row.update(values | returned, revision=row["revision"] + 1)
        self.write_count += 1

    def delete_order(self) -> None:
        row = self.choose_row()
        self.execute_statement(f"DELETE FROM orders {BY_KEY} RETURNING id", row, {})
        del self.ledger[row["id"]]
        self.write_count += 1

    def read_order(self) -> None:
        expected = self.choose_row()
        actual = self.execute_statement(f"SELECT {', '.join(expected)} FROM orders {BY_KEY}", expected, {})
        assert actual == expected, f"row {expected['id']} differs in {[n for n in actual if actual[n] != expected[n]]}"

    def choose_row(self) -> Row:
        return self.random.choice(list(self.ledger.values()))
