"""Sends an application's own SQL to the write side of a PostgreSQL table that tablesplit is splitting.

It needs psycopg 3 and no connection to tablesplit: the wrong side refuses a transaction, and the router then tries
the other. It keeps no session state, so it works through a pooler in transaction mode.
"""

import contextvars
import hashlib
import operator
import re
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, CancelledError, Future, wait
from contextlib import AbstractContextManager, ExitStack, suppress
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from typing import Any, TypeVar
from uuid import UUID
from weakref import WeakKeyDictionary

import psycopg
from psycopg.pq import TransactionStatus

WRONG_SIDE = "TS001"
FENCED = "TS002"
SERIALIZATION_FAILURE = "40001"
# A handoff's drain has outlasted the session's lock_timeout.
LOCK_NOT_AVAILABLE = "55P03"
# A shard is not installed yet, or the source was uninstalled since the last check.
UNDEFINED_SCHEMA = "3F000"
RETRIED_CODES = (WRONG_SIDE, FENCED, SERIALIZATION_FAILURE, LOCK_NOT_AVAILABLE, UNDEFINED_SCHEMA)
# Each side may fail once without saying which is the write side, as when abort drops its metadata.
MAX_SIDE_ERROR_COUNT = 3
MAX_RETRY_DELAY_SECONDS = 0.05
# After this time without a response from one side, the router tries the other too.
PROBE_DELAY_SECONDS = 0.5
# Says whether the table's split exists, and whether the table is published for that of another table.
INSTALLATION_QUERY = """SELECT to_regnamespace(%(metadata)s) IS NOT NULL, EXISTS (
    SELECT FROM pg_catalog.pg_publication p JOIN pg_catalog.pg_publication_rel r ON r.prpubid = p.oid
    WHERE r.prrelid = (quote_ident(%(schema)s) || '.' || quote_ident(%(table)s))::regclass
      AND p.pubname ^@ 'tablesplit_' AND NOT p.pubname ^@ %(metadata)s)"""

Result = TypeVar("Result")
Connection = psycopg.Connection[Any]
# psycopg sends a datetime with a time zone as a timestamptz, whose value in another type depends on the session's zone.
# It sends an Enum's name or value, depending on the connection's adapters. So the server gets both as they are.
Key = str | datetime | Enum

# An attempt holds its connection's lock until it has ended or the body gets it. Without a pool, two attempts can have
# one connection, and the rollback of one would undo the other's work.
_connection_locks: WeakKeyDictionary[Connection, threading.Semaphore] = WeakKeyDictionary()


@dataclass(frozen=True)
class Table:
    """The table on one side. `connect` is usually the `connection` method of a psycopg_pool.ConnectionPool.

    The router calls it on another thread, so that a side which does not respond cannot block the caller. That
    thread can outlast the call, so without a pool, use the connection only through routers.
    """

    connect: Callable[[], AbstractContextManager[Connection]]
    schema: str = "public"


@dataclass(frozen=True)
class _Transaction:
    """An open transaction that has run the side check. Leaving `exit_stack` commits it and releases `connection`."""

    exit_stack: ExitStack
    connection: Connection
    normalized_key: str


def _discard_attempt(attempt: Future[_Transaction]) -> None:
    if attempt.exception() is None:
        try:
            with suppress(psycopg.Error):
                attempt.result().exit_stack.close()
        finally:
            _connection_locks[attempt.result().connection].release()


def _format_shard_key(shard_key: int | str | UUID | Decimal | date) -> Key:
    """Returns the text of the value that `shard_key` has in SQL, or `shard_key` if that depends on the connection."""
    if isinstance(shard_key, Enum) or isinstance(shard_key, datetime) and shard_key.tzinfo is not None:
        return shard_key
    if isinstance(shard_key, str):
        return str.__str__(shard_key)
    return str(shard_key if isinstance(shard_key, (UUID, Decimal, date)) else int(operator.index(shard_key)))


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

    def run_transaction(self, shard_key: int | str | UUID | Decimal | date, body: Callable[[Connection], Result]) -> Result:
        """Calls `body` at most once, in a transaction on the write side of `shard_key`, and commits unless it raises.

        `body` must keep to the rows of `shard_key`. A transaction that is not committed always ends in an exception,
        also after `psycopg.Rollback`, or after an SQL error that `body` has caught.
        """
        transaction = self._begin_on_write_side(_format_shard_key(shard_key), time.monotonic() + self._timeout_seconds)
        with transaction.exit_stack:
            try:
                result = body(transaction.connection)
            except psycopg.Rollback as error:
                rollback = error
                raise
            # psycopg raises no error for the COMMIT of a failed transaction, and sends none on a lost connection.
            if transaction.connection.info.transaction_status in (TransactionStatus.INERROR, TransactionStatus.UNKNOWN):
                raise psycopg.errors.InFailedSqlTransaction("the transaction was rolled back")
            return result
        raise rollback  # psycopg has suppressed it.

    def _begin_on_write_side(self, key: Key, deadline: float) -> _Transaction:
        key_text = str(key)
        shard = compute_shard(key_text, len(self._shards))
        is_on_shard = self._is_on_shard[shard]
        delay_seconds = 0.001
        side_error_count = 0
        # The attempts in progress, by is_on_shard.
        attempts: dict[bool, Future[_Transaction]] = {}
        is_decided = threading.Event()
        try:
            while True:
                side = self._shards[shard] if is_on_shard or self._source is None else self._source
                is_on_shard = side is not self._source
                if is_on_shard not in attempts:
                    attempts[is_on_shard] = self._start_attempt(side, key, is_decided)
                if not wait(attempts.values(), PROBE_DELAY_SECONDS, FIRST_COMPLETED).done:
                    if time.monotonic() > deadline:
                        raise psycopg.OperationalError(f"no write side responded within {self._timeout_seconds} s")
                    is_on_shard = not is_on_shard
                    continue
                is_on_shard = next(index for index, attempt in attempts.items() if attempt.done())
                try:
                    transaction = attempts[is_on_shard].result()
                    break
                except psycopg.Error as error:
                    del attempts[is_on_shard]
                    is_wrong_side = error.sqlstate == WRONG_SIDE or (error.sqlstate == UNDEFINED_SCHEMA and is_on_shard)
                    is_side_error = error.sqlstate not in RETRIED_CODES
                    if error.sqlstate == UNDEFINED_SCHEMA:
                        self._is_installed = False
                    # A failed probe must not end the wait for a slow write side.
                    side_error_count += is_side_error and not attempts
                    if side_error_count == MAX_SIDE_ERROR_COUNT or time.monotonic() > deadline:
                        raise
                    if is_wrong_side or is_side_error:
                        is_on_shard = not is_on_shard
                time.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)
            if transaction.normalized_key == key_text:
                del attempts[is_on_shard]
                self._is_on_shard[shard] = is_on_shard
                is_decided.set()
                _connection_locks[transaction.connection].release()
                return transaction
        finally:
            is_decided.set()
            for attempt in attempts.values():
                attempt.add_done_callback(_discard_attempt)
        return self._begin_on_write_side(transaction.normalized_key, deadline)

    def _start_attempt(self, side: Table, key: Key, is_decided: threading.Event) -> Future[_Transaction]:
        """Begins a transaction on `side` and runs the side check, on a thread that does not delay the program's exit."""
        attempt: Future[_Transaction] = Future()

        def begin_transaction() -> None:
            try:
                with ExitStack() as lock_stack, ExitStack() as stack:
                    connection = stack.enter_context(side.connect())
                    lock_stack.enter_context(_connection_locks.setdefault(connection, threading.Semaphore()))
                    if is_decided.is_set():
                        raise CancelledError
                    stack.enter_context(connection.transaction())
                    normalized_key = self._check_side(connection, side, key)
                    lock_stack.pop_all()
                    attempt.set_result(_Transaction(stack.pop_all(), connection, normalized_key))
            except BaseException as error:
                attempt.set_exception(error)

        threading.Thread(target=contextvars.copy_context().run, args=[begin_transaction], daemon=True).start()
        return attempt

    def _check_side(self, connection: Connection, side: Table, key: Key) -> str:
        """Returns the key's own text. If that is `str(key)`, no handoff of its shard overlaps the transaction."""
        metadata = get_metadata_schema(side.schema, self._table_name)
        cursor = connection.cursor(row_factory=psycopg.rows.tuple_row)
        if side is self._source and not self._is_installed:
            # Before start and after abort the source has no metadata, and is the write side.
            names = {"metadata": metadata, "schema": side.schema, "table": self._table_name}
            [(is_installed, is_member)] = cursor.execute(INSTALLATION_QUERY, names, prepare=False)
            if is_member:
                raise ValueError(f"table {self._table_name} belongs to another table's group, expected the group's main table")
            if not is_installed:
                return str(key)
            self._is_installed = True
        query = (
            f"SELECT key, CASE WHEN key = %(text)s THEN {metadata}.check_key(key) END"
            f" FROM {metadata}.normalize_key(%(key)s::text) key"
        )
        [(normalized, _)] = cursor.execute(query, {"key": key, "text": str(key)}, prepare=False)
        # Under the client encoding SQL_ASCII, psycopg returns text as bytes.
        return normalized.decode() if isinstance(normalized, bytes) else str(normalized)
