#!/usr/bin/python3
"""After the fix that `check` prints for an integer id, no child of a new row can be inserted, even after a rollback.

Steps:
1. orders.id is serial, and the co-located items.order_id is integer, as Prisma, TypeORM, Knex and older Rails create them.
2. `check` warns about the size of the ranges, and prints "ALTER TABLE ... ALTER id TYPE bigint; ALTER SEQUENCE ...".
   Run exactly those statements. A schema that already has a bigint id and an integer foreign key needs no such step.
3. `check` has no warning about order_id, and `queries` refuses nothing. Cut over.
4. Insert an order, and then an item with its id. Roll back, and insert another item for that order.

Expected: both items are inserted, as on the reference, which got the same ALTER statements. Or `check` names order_id.
Got: the shard issues an id above 2^52, and both inserts fail with 22003. The rollback does not help the orders that
were created meanwhile, and `migrate` cannot change order_id to bigint, because that is a rewrite.

--control also changes items.order_id to bigint.
"""
import re

from harness import BugError, SetupError, get_reply, is_error, run_case

DEFINITION = """
CREATE TABLE orders (id serial PRIMARY KEY, account_id integer NOT NULL, note text);
CREATE TABLE items (id serial PRIMARY KEY, order_id integer NOT NULL REFERENCES orders, sku text);
CREATE INDEX ON items (order_id);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);
INSERT INTO items (order_id) SELECT id FROM orders;"""


def insert_item(split, database, order_id):
    with split.open_connection(database) as connection:
        return get_reply(connection, "INSERT INTO items (order_id, sku) VALUES (%s, 'bolt')", [order_id])


def create_order(split, database):
    """Returns the id of a new order, and the reply to the insert of its item."""
    order_id = split.run_sql(database, "INSERT INTO orders (account_id) VALUES (3) RETURNING id")[0][0]
    return order_id, insert_item(split, database, order_id)


def run_test(split, is_control):
    split.start_cluster(DEFINITION, "--colocate", "items")
    split.require_cli("prepare")
    fixes = re.findall(r"Fix: (ALTER TABLE .* TYPE bigint.*)", split.run_cli("check")[1])
    if is_control:
        fixes.append("ALTER TABLE items ALTER order_id TYPE bigint")
    for fix in fixes:
        print("applying:", fix)
        for database in ["source", "reference"]:
            split.run_sql(database, fix)
    output = split.run_cli("check")[1]
    if any("order_id" in line for line in output.splitlines() if not line.startswith("ok")):
        return "check names items.order_id"
    split.copy_tables()
    if is_error(create_order(split, "proxy")[1]) or is_error(create_order(split, "reference")[1]):
        raise SetupError("the insert of an item fails before the cutover")
    split.require_cli("queries")
    split.require_cli("cutover")
    order_id, cutover_reply = create_order(split, "proxy")
    split.require_cli("rollback")
    rollback_reply = insert_item(split, "proxy", order_id)
    if is_error(cutover_reply) or is_error(rollback_reply):
        raise BugError(f"check and queries passed, and the new order has id={order_id}. Expected 'INSERT 0 1' for its items, "
                       f"got {cutover_reply!r} after the cutover, and {rollback_reply!r} after the rollback")


run_case(run_test)
