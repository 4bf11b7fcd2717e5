#!/usr/bin/python3
"""VACUUM FULL stops the stream of a table with an added column, if every row was written since `start`.

--control leaves one row as it was.
"""
from harness import Split, run_case

DEFINITION = """
CREATE TABLE loads (account bigint PRIMARY KEY);
INSERT INTO loads SELECT generate_series(1, 40);
ALTER TABLE loads ADD priority int DEFAULT 3"""


def run_test(split: Split, is_control: bool) -> None:
    split.create_databases(DEFINITION)
    split.start_cluster()
    split.copy_table()
    split.write(f"UPDATE loads SET priority = 4 WHERE account > {int(is_control)}")
    split.run_sql("source", "VACUUM FULL loads")
    split.expect_cli("cutover")


run_case(run_test)
