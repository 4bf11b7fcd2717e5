#!/usr/bin/python3
"""`start` refuses a table whose former serial column still owns an exhausted, unused sequence.

usage: unused-owned-sequence-blocks-start.py BINARY [--control]
With --control the sequence is dropped.
"""
from harness import run_case


def run_test(split, is_control):
    split.create_databases(f"""CREATE TABLE loads (account int, id serial, PRIMARY KEY (account, id));
        INSERT INTO loads VALUES (1); SELECT setval('loads_id_seq', 2147483647);
        ALTER TABLE loads ALTER id DROP DEFAULT, ALTER id TYPE bigint; {"DROP SEQUENCE loads_id_seq" if is_control else ""}""")
    split.start_cluster()
    split.copy_table()
    return "the split started"


run_case(run_test)
