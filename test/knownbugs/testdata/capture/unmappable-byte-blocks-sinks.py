#!/usr/bin/python3
"""The sinks stay incomplete while a row has a byte without a Unicode mapping.

--control writes a byte that has one.
"""
from harness import Split, run_case

DEFINITION = """
CREATE TABLE loads (account bigint PRIMARY KEY, note text);
INSERT INTO loads SELECT generate_series(1, 40)"""


def run_test(split: Split, is_control: bool) -> None:
    split.create_databases(DEFINITION, "ENCODING 'WIN1252'")
    split.start_cluster()
    split.copy_table()
    byte = "9c" if is_control else "9d"
    split.write(rf"UPDATE loads SET note = E'\x{byte}' WHERE account = 3")
    split.expect_cli("wait", "--until", "caught-up", "--timeout", "15s")


run_case(run_test)
