#!/usr/bin/python3
"""After a partial cutover, SERIALIZABLE transactions that only insert distinct rows fail with 40001.

usage: wait-trigger-aborts-serializable.py BINARY [--control]
With --control the unique constraint includes the shard key, so the table has no ~tablesplit_wait trigger.
"""
import psycopg

from harness import BugError, run_case


def run_test(split, is_control):
    split.create_databases(f"""CREATE TABLE loads (account int, id bigint, ticket int, PRIMARY KEY (account, id),
          UNIQUE ({"account, " if is_control else ""}ticket));
        INSERT INTO loads SELECT i % 7, i, i FROM generate_series(1, 5000) i; ANALYZE loads""")
    split.start_cluster()
    split.copy_table()
    split.cut_over("--shards", "0", "--relax-constraints")
    failure_count, row_id = 0, 5000
    with split.open_connection("source") as first, split.open_connection("source") as second:
        for _ in range(20):
            try:
                for connection in (first, second):
                    connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
                for connection in (first, second, first, second):
                    row_id += 1
                    connection.execute(f"INSERT INTO loads VALUES (1, {row_id}, {row_id})")
                for connection in (first, second):
                    connection.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failure_count += 1
                for connection in (first, second):
                    connection.execute("ROLLBACK")
    if failure_count:
        raise BugError(f"{failure_count} of 20 transaction pairs failed with SQLSTATE 40001, expected 0")
    return "all 20 transaction pairs committed"


run_case(run_test)
