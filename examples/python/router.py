"""Sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.

It needs psycopg 3 and no connection to tablesplit: the wrong side refuses a transaction, and the router then tries
the other. It keeps no session state, so it works through a pooler in transaction mode.
"""

import hashlib
import re
import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any, TypeVar

import psycopg

WRONG_SIDE = "TS001"
FENCED = "TS002"
SERIALIZATION_FAILURE = "40001"
# A shard is not installed yet, or the source was uninstalled since the last check.
UNDEFINED_SCHEMA = "3F000"
# Each side may fail once without saying which is the write side, as when abort drops its metadata.
MAX_SIDE_ERROR_COUNT = 3
MAX_RETRY_DELAY_SECONDS = 0.05

Result = TypeVar("Result")
Connection = psycopg.Connection[Any]


@dataclass(frozen=True)
class Table:
    """The table on one side. `connect` is usually the `connection` method of a psycopg_pool.ConnectionPool."""

    connect: Callable[[], AbstractContextManager[Connection]]
    schema: str = "public"


def compute_shard(shard_key: str, shard_count: int) -> int:
    return int.from_bytes(hashlib.sha256(shard_key.encode()).digest()[:4], "big") % shard_count


def get_metadata_schema(schema: str, table_name: str) -> str:
    readable = re.sub("[^a-z0-9]", "_", "".join(character.lower()[0] for character in table_name))[:24]
    digest = hashlib.sha256(f"{schema}\0{table_name}".encode()).hexdigest()[:8]
    return f"tablesplit_{readable}_{digest}"


class Router:
    """Remembers the last known write side of each shard. Threads may share it.

    After `tablesplit finish`, `source` may be None, and the router then uses only the shards.
    """

    def __init__(
        self, table_name: str, source: Table | None, shards: Sequence[Table], timeout_seconds: float = 30
    ) -> None:
        self._table_name = table_name
        self._source = source
        self._shards = shards
        self._timeout_seconds = timeout_seconds
        self._is_on_shard = [False] * len(shards)
        self._is_installed = False

    def run_transaction(self, shard_key: int | str, body: Callable[[Connection], Result]) -> Result:
        """Calls `body` at most once, in a transaction on the write side of `shard_key`, and commits unless it raises.

        `body` must keep to the rows of `shard_key`.
        """
        key_text = str(shard_key)
        shard = compute_shard(key_text, len(self._shards))
        is_on_shard = self._is_on_shard[shard]
        deadline = time.monotonic() + self._timeout_seconds
        delay_seconds = 0.001
        side_error_count = 0
        while True:
            side = self._shards[shard] if is_on_shard or self._source is None else self._source
            has_started = False
            try:
                with side.connect() as connection, connection.transaction():
                    normalized = self._check_side(connection, side, key_text)
                    if normalized != key_text:
                        break
                    has_started = True
                    self._is_on_shard[shard] = is_on_shard
                    return body(connection)
            except psycopg.Error as error:
                is_wrong_side = error.sqlstate == WRONG_SIDE or (error.sqlstate == UNDEFINED_SCHEMA and is_on_shard)
                is_side_error = error.sqlstate not in (WRONG_SIDE, FENCED, SERIALIZATION_FAILURE, UNDEFINED_SCHEMA)
                if error.sqlstate == UNDEFINED_SCHEMA:
                    self._is_installed = False
                side_error_count += is_side_error
                if has_started or side_error_count == MAX_SIDE_ERROR_COUNT or time.monotonic() > deadline:
                    raise
                if is_wrong_side or is_side_error:
                    is_on_shard = self._is_on_shard[shard] = not is_on_shard
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)
        return self.run_transaction(normalized, body)

    def _check_side(self, connection: Connection, side: Table, key_text: str) -> str:
        """Returns the key's own text. If that is `key_text`, no handoff of its shard overlaps the transaction."""
        metadata = get_metadata_schema(side.schema, self._table_name)
        cursor = connection.cursor(row_factory=psycopg.rows.tuple_row)
        if side is self._source and not self._is_installed:
            # Before start and after abort the source has no metadata, and is the write side.
            [(is_installed,)] = cursor.execute("SELECT to_regnamespace(%s) IS NOT NULL", [metadata], prepare=False)
            if not is_installed:
                return key_text
            self._is_installed = True
        query = (
            f"SELECT key, CASE WHEN key = %(key)s THEN {metadata}.check_key(key) END"
            f" FROM {metadata}.normalize_key(%(key)s) key"
        )
        [(normalized, _)] = cursor.execute(query, {"key": key_text}, prepare=False)
        return str(normalized)
