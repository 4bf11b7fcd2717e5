#!/usr/bin/python3
"""An ORM that compares its models with the database drops the column that `prepare` added, and every insert of the child then fails.

Steps:
1. Run `prepare`, which adds items.account_id.
2. Before `start`, run ALTER TABLE items DROP COLUMN account_id through the proxy. TypeORM's synchronize and migration:generate
   emit that statement for a column that the entity lacks.
3. Insert an item.

Expected: the insert works. Either the statement is refused, or the triggers of `prepare` go with the column.
Got: the column is dropped, the triggers stay, and every insert and update of items fails with 42703, 'record "old" has no field'.
From `start` on the statement gets TS005 instead, so that an application with synchronize cannot boot. No page mentions either.

--control omits step 2.
"""
from harness import BugError, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, sku text);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);"""


def run_test(split, is_control):
    split.start_cluster(DEFINITION, "--colocate", "items")
    split.require_cli("prepare")
    if not is_control:
        print("the migration returned", split.get_replies("proxy", "ALTER TABLE items DROP COLUMN account_id")[0])
    reply = split.get_replies("proxy", "INSERT INTO items (order_id, sku) VALUES (4, 'bolt')")[0]
    if reply != "INSERT 0 1":
        raise BugError(f"expected 'INSERT 0 1', got {reply!r}")
    return "the insert works"


run_case(run_test)
