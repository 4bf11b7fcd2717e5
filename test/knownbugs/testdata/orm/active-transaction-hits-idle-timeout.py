#!/usr/bin/python3
"""idle_in_transaction_session_timeout ends a session that is never idle, if its transaction reads from a second side.

Steps, after a cutover, with idle_in_transaction_session_timeout = 1s, which production roles commonly have at 10 to 60 s:
1. BEGIN, and update an order.
2. Read an unsplit table for 2 s in all, by statements of 0.1 s without a pause between them. COMMIT.

Expected: the transaction commits.
Got: after 1 s the session ends with FATAL 25P03, and the update is rolled back. `queries` refuses nothing.

--control reads the order's own shard instead.
"""
from harness import BugError, is_error, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, total int);
CREATE TABLE tax_rates (percent int);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);
INSERT INTO tax_rates VALUES (19);"""


def run_test(split, is_control):
    split.start_cluster(DEFINITION)
    split.copy_tables()
    split.require_cli("cutover")
    read = "SELECT pg_sleep(0.1) FROM " + ("orders WHERE account_id = 4" if is_control else "tax_rates")
    statements = ["SET idle_in_transaction_session_timeout = '1s'", "BEGIN", "UPDATE orders SET total = 1 WHERE account_id = 4",
                  *[read] * 20, "COMMIT"]
    expected, actual = split.get_replies("reference", *statements), split.get_replies("proxy", *statements)
    if actual != expected:
        raise BugError(f"expected {expected[-1]!r}, got {next(filter(is_error, actual), actual)!r}")


run_case(run_test)
