#!/usr/bin/python3
"""A publication with a column list that is created after `start` makes the source refuse updates.

The nodes are down, so no reader replaces the identity. --control publishes every column.
"""
import psycopg

from harness import BugError, Split, run_case

DEFINITION = """
CREATE TABLE loads (id bigserial PRIMARY KEY, account bigint NOT NULL, weight int);
INSERT INTO loads (account) SELECT generate_series(1, 40)"""


def run_test(split: Split, is_control: bool) -> None:
    split.create_databases(DEFINITION)
    split.start_cluster()
    split.copy_table()
    split.expect_cli("cluster", "down", "--dir", "cluster")
    split.run_sql("source", "CREATE PUBLICATION warehouse FOR TABLE loads" + ("" if is_control else " (id, weight)"))
    try:
        split.run_sql("source", "UPDATE loads SET weight = 1")
    except psycopg.Error as error:
        raise BugError(f"the source refuses an update: {error}") from None


run_case(run_test)
