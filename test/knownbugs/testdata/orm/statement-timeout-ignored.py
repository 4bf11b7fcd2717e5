#!/usr/bin/python3
"""statement_timeout does not end a read across shards that waits for the streams.

Steps, after a cutover:
1. `tablesplit pause total` stands for any lag, such as that of a bulk transaction or a migration. Update an order.
2. SET statement_timeout = '1s', and count the orders.

Expected: the count, or 57014 after 1 s.
Got: no reply within 15 s. The limit is wait_timeout, 1 minute. An application that relies on statement_timeout to free its workers loses all of them.

--control omits the pause.
"""
from harness import BugError, get_reply_within, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, total int);
INSERT INTO orders (account_id) SELECT generate_series(1, 20);"""


def run_test(split, is_control):
    split.start_cluster(DEFINITION)
    split.copy_tables()
    split.require_cli("cutover")
    if not is_control:
        split.require_cli("pause", "total")
    connection = split.open_connection("proxy")
    connection.execute("UPDATE orders SET total = 1 WHERE account_id = 4")
    connection.execute("SET statement_timeout = '1s'")
    reply = get_reply_within(connection, "SELECT count(*) FROM orders", 15)
    if reply is None:
        raise BugError("expected a reply within statement_timeout=1s, got none within 15 s")
    return f"the reply is {reply}"


run_case(run_test)
