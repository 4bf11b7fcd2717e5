#!/usr/bin/python3
"""In a wide row from a shard, a binary array keeps the shard's element OID, so psycopg returns other values for it.

Steps: shipments has a text column and, after it, an array of an enum. Cut over. With psycopg's binary cursor and the enum
registered, read 10 rows by their shard key. The text has 100,000 bytes. --control uses 100 bytes.

Expected: each array is [Handling.cold, Handling.fragile].
Got: each is [b'cold', b'fragile'], without an error. With 40,000 bytes it is some of the rows, depending on the reads' boundaries.
"""
import os
import sys

from harness import BASE_DEFINITION, BugError, run_case
from psycopg.types.enum import EnumInfo, register_enum

DEFINITION = BASE_DEFINITION + """
CREATE TYPE handling AS ENUM ('cold', 'fragile');
ALTER TABLE shipments ADD labels handling[] DEFAULT '{cold,fragile}';
"""


def read_labels(connection):
    register_enum(EnumInfo.fetch(connection, "handling"), connection)
    return [repr(labels) for _, labels in connection.execute("SELECT note, labels FROM shipments WHERE account_id = 1", binary=True)]


def run_test(split, is_control):
    split.start_split(DEFINITION + f"UPDATE shipments SET note = repeat('x', {100 if is_control else 100000}) WHERE account_id = 1;")
    split.cut_over()
    expected, actual = read_labels(split.connect_to_reference()), read_labels(split.connect_to_proxy())
    if differing := [labels for labels in actual if labels != expected[0]]:
        raise BugError(f"{len(differing)} of {len(actual)} rows have {differing[0]}, expected {expected[0]}")


run_case(run_test)
