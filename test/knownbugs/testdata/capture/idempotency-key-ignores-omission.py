#!/usr/bin/python3
"""P28: a PUT that omits a column and one that sets it to null count as the same write. --control sends another value.

Open because a fingerprint that includes the omissions would refuse a true repeat that an earlier release's client sent first.
"""
from harness import BugError, run_case


def run_test(split, is_control):
    split.create_databases("CREATE TABLE loads (account int PRIMARY KEY, status text DEFAULT 'booked')")
    split.start_cluster()
    headers = {"Idempotency-Key": "first"}
    assert split.send_request("PUT", "/v1/rows/1", {}, headers)[0] == 201
    status = split.send_request("PUT", "/v1/rows/1", {"status": "other" if is_control else None}, headers)[0]
    if status != 400:
        raise BugError(f"another write with the same key got {status}, expected 400")
    return "the reuse got 400"


run_case(run_test)
