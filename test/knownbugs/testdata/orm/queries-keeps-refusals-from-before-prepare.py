#!/usr/bin/python3
"""In the README's order of steps, `queries` refuses inserts of a child that work, and so blocks `cutover`.

Steps:
1. items.order_id is a nullable foreign key, which is the default of GORM, TypeORM and Knex. items lacks the shard key.
2. Through the proxy, insert an item with its order's id. Then run prepare and start, and insert another.
3. Run `queries` and `cutover`.

Expected: nothing is refused. The insert works after a cutover.
Got: `queries` refuses it, with "Fix: Give account_id or the parent's id as a literal or a parameter", which it already does.
`cutover` is refused. The remedies are --accept-unsupported-queries, or `queries --clear` and another full cycle of traffic.

--control omits the insert before `prepare`.
"""
from harness import BugError, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, order_id bigint REFERENCES orders, sku text);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);"""
INSERT_ITEM = "INSERT INTO items (order_id, sku) VALUES (4, 'bolt')"


def run_test(split, is_control):
    split.start_cluster(DEFINITION, "--colocate", "items")
    if not is_control:
        split.run_sql("proxy", INSERT_ITEM)
    split.copy_tables()
    split.run_sql("proxy", INSERT_ITEM)
    queries_status, report = split.run_cli("queries")
    cutover_status, _ = split.run_cli("cutover")
    split.require_cli("cutover", "--accept-unsupported-queries")
    split.run_sql("proxy", INSERT_ITEM)
    if queries_status != 0:
        raise BugError(f"the insert works after the cutover, but queries exited with {queries_status} and cutover with "
                       f"{cutover_status}:\n{report}")
    return "queries refuses nothing"


run_case(run_test)
