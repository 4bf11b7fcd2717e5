#!/usr/bin/python3
"""A table that cannot have REPLICA IDENTITY FULL refuses updates once its identity index is dropped.

The nodes are down, so no reader replaces the identity. --control keeps the index.
"""
import psycopg

from harness import BugError, Split, run_case

DEFINITION = """
CREATE TABLE loads (id bigserial PRIMARY KEY, account bigint NOT NULL, weight int, doubled int GENERATED ALWAYS AS (2 * weight));
CREATE UNIQUE INDEX by_account ON loads (account, id);
INSERT INTO loads (account) SELECT generate_series(1, 40)"""


def run_test(split: Split, is_control: bool) -> None:
    split.create_databases(DEFINITION)
    split.start_cluster()
    split.copy_table()
    split.expect_cli("cluster", "down", "--dir", "cluster")
    if not is_control:
        split.run_sql("source", "DROP INDEX by_account")
    try:
        split.run_sql("source", "UPDATE loads SET weight = 1")
    except psycopg.Error as error:
        raise BugError(f"the source refuses an update: {error}") from None


run_case(run_test)
