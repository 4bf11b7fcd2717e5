#!/usr/bin/python3
"""`queries` passes transactions that read rows of several shards by id, and the cutover then refuses every one.

Steps: run each of these 30 times through the proxy, with ids of all four shards. Run `queries`, cut over, and repeat them.
1. BEGIN; UPDATE an order; SELECT ... WHERE id IN (...); COMMIT, which is an ORM's preload after a save.
2. BEGIN ISOLATION LEVEL REPEATABLE READ; one SELECT ... WHERE id = ... for each id; COMMIT.
3. SELECT xmin ... WHERE id IN (...), as with xmin for a version column.

Expected: `queries` exits with 1, as it does if the same statements name the rows by account_id.
Got: it exits with 0, and `cutover` proceeds. Each of the three then always gets TS005.

--control names the same rows by account_id.
"""
from harness import SHARD_COUNT, BugError, SetupError, find_shard_key, is_error, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, total int);
INSERT INTO orders (account_id) SELECT generate_series(1, 40);"""


def build_transactions(column):
    """Each order's id equals its account_id."""
    keys = [find_shard_key(shard) for shard in range(SHARD_COUNT)]
    key_list = ", ".join(map(str, keys))
    return {
        "preload after a write": ["BEGIN", f"UPDATE orders SET total = 1 WHERE account_id = {keys[0]}",
                                  f"SELECT total FROM orders WHERE {column} IN ({key_list})", "COMMIT"],
        "repeatable read": ["BEGIN ISOLATION LEVEL REPEATABLE READ",
                            *[f"SELECT total FROM orders WHERE {column} = {key}" for key in keys], "COMMIT"],
        "xmin": [f"SELECT xmin FROM orders WHERE {column} IN ({key_list})"],
    }


def find_error(split, statements):
    return next(filter(is_error, split.get_replies("proxy", *statements)), None)


def run_test(split, is_control):
    split.start_cluster(DEFINITION)
    split.copy_tables()
    unpredicted = {}
    for name, statements in build_transactions("account_id" if is_control else "id").items():
        split.run_cli("queries", "--clear")
        if error := find_error(split, statements * 30):
            raise SetupError(f"{name} fails before the cutover: {error}")
        if split.run_cli("queries")[0] == 0:
            unpredicted[name] = statements
    split.require_cli("cutover", "--accept-unsupported-queries")
    errors = [f"{name}: {error}" for name, statements in unpredicted.items() if (error := find_error(split, statements))]
    if errors:
        raise BugError("queries exited with 0 for each of these, which fail after the cutover:\n" + "\n".join(errors))
    return "queries predicts every refusal"


run_case(run_test)
