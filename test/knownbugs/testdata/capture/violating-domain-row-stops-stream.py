#!/usr/bin/python3
"""A new key for an old row that violates a NOT VALID domain constraint stops the stream.

--control changes the key of a valid row.
"""
from harness import Split, run_case

DEFINITION = """
CREATE DOMAIN weight AS int;
CREATE TABLE loads (account bigint, id bigint, weight weight, PRIMARY KEY (account, id));
INSERT INTO loads SELECT n, n, n FROM generate_series(1, 40) n;
ALTER DOMAIN weight ADD CHECK (VALUE > 1) NOT VALID"""


def run_test(split: Split, is_control: bool) -> None:
    split.create_databases(DEFINITION)
    split.start_cluster()
    split.copy_table()
    split.cut_over()
    split.write(f"UPDATE loads SET id = 100 WHERE id = {2 if is_control else 1}")
    split.expect_cli("wait", "--until", "caught-up", "--timeout", "15s")


run_case(run_test)
