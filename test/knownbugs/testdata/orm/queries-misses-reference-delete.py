#!/usr/bin/python3
"""`queries` passes a DELETE of a reference table and a sequence reset, which always fail after the cutover.

Steps: run each of these through the proxy, then `queries`. Cut over, insert an order, and repeat them.
1. Insert a row into the reference table carriers, and delete it again. No order refers to it.
2. SELECT setval(pg_get_serial_sequence('orders', 'id'), max(id)) FROM orders, as Django's loaddata and sqlsequencereset and
   ActiveRecord's reset_pk_sequence! do.

Expected: `queries` exits with 1 for each, or they keep working.
Got: it exits with 0. The DELETE then gets 23001, a rule that docs/postgresql-groups.md has, and setval gets 22003, "out of bounds for
sequence", which no page names. setval also fails after a rollback.

--control updates the row of carriers instead, and only reads max(id).
"""
from harness import BugError, SetupError, is_error, run_case

DEFINITION = """
CREATE TABLE carriers (id serial PRIMARY KEY, name text);
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, carrier_id int REFERENCES carriers);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);"""
INSERT_CARRIER = "INSERT INTO carriers (name) VALUES ('typo')"
CASES = [[INSERT_CARRIER, "DELETE FROM carriers WHERE name = 'typo'"],
         ["SELECT setval(pg_get_serial_sequence('orders', 'id'), max(id)) FROM orders"]]
CONTROL_CASES = [[INSERT_CARRIER, "UPDATE carriers SET name = 'corrected' WHERE name = 'typo'"], ["SELECT max(id) FROM orders"]]


def find_error(split, statements):
    return next(filter(is_error, split.get_replies("proxy", *statements)), None)


def run_test(split, is_control):
    split.start_cluster(DEFINITION, "--reference", "carriers")
    split.copy_tables()
    unpredicted = []
    for statements in CONTROL_CASES if is_control else CASES:
        split.run_cli("queries", "--clear")
        if error := find_error(split, statements):
            raise SetupError(f"{statements[-1]} fails before the cutover: {error}")
        if split.run_cli("queries")[0] == 0:
            unpredicted.append(statements)
    split.require_cli("cutover", "--accept-unsupported-queries")
    split.run_sql("proxy", "INSERT INTO orders (account_id) VALUES (4)")
    errors = [f"{statements[-1]}: {error}" for statements in unpredicted if (error := find_error(split, statements))]
    if errors:
        raise BugError("queries exited with 0 for each of these, which fail after the cutover:\n" + "\n".join(errors))


run_case(run_test)
