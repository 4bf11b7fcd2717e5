#!/usr/bin/python3
"""A read across shards sees a session's later commit without its earlier one, so a clean-up deletes live rows.

Steps: 4 writers each commit a shipment, and only then a row of the unsplit table attachments that names it. No
shipment is ever deleted. Another session repeats the usual orphan clean-up,
`DELETE FROM attachments a WHERE NOT EXISTS (SELECT FROM shipments WHERE id = a.shipment_id)`. Then one writer raises two
counters in different shards in a fixed order, and a reader selects both in one statement.
Expected: the clean-up deletes nothing, and the second counter is never above the first, as in any snapshot of one server.
Got: acknowledged attachments of existing shipments are deleted, and the counters are seen in an order that never existed.
Control: the same load through the proxy before the cutover.
"""
import threading
import time

from harness import BASE_DEFINITION, BugError, find_account, require_success, run_case

DEFINITION = BASE_DEFINITION + "CREATE TABLE attachments (shipment_id bigint PRIMARY KEY);"
DURATION_SECONDS = 6


def run_load(split, write_rows, writer_count, read_rows):
    """Returns the results of read_rows, which runs repeatedly beside writer_count loops of write_rows."""
    deadline = time.monotonic() + DURATION_SECONDS

    def run_writer():
        with split.connect_to_proxy() as connection:
            while time.monotonic() < deadline:
                write_rows(connection)
                time.sleep(0.002)

    writers = [threading.Thread(target=run_writer) for _ in range(writer_count)]
    for writer in writers:
        writer.start()
    results = []
    with split.connect_to_proxy() as connection:
        while time.monotonic() < deadline:
            results.append(read_rows(connection))
    for writer in writers:
        writer.join()
    return results


def insert_attachment(connection):
    [(shipment_id,)] = require_success(connection, "INSERT INTO shipments (account_id) VALUES (1) RETURNING id")
    require_success(connection, "INSERT INTO attachments VALUES (%s)", [shipment_id])


def delete_orphans(connection):
    return len(require_success(connection, "DELETE FROM attachments a WHERE NOT EXISTS "
                                           "(SELECT FROM shipments WHERE id = a.shipment_id) RETURNING shipment_id"))


def raise_counters(connection):
    for account in (find_account(1), find_account(2)):
        require_success(connection, f"UPDATE accounts SET balance = balance + 1 WHERE id = {account}")


def read_counters(connection):
    return require_success(connection, f"SELECT a.balance, b.balance FROM accounts a, accounts b "
                                       f"WHERE a.id = {find_account(1)} AND b.id = {find_account(2)}")[0]


def run_test(split, is_control):
    split.start_split(DEFINITION)
    if not is_control:
        split.cut_over()
    deleted_counts = run_load(split, insert_attachment, 4, delete_orphans)
    pairs = run_load(split, raise_counters, 1, read_counters)
    impossible_pairs = [(first, second) for first, second in pairs if first - second not in (0, 1)]
    summary = (f"{sum(map(bool, deleted_counts))} of {len(deleted_counts)} clean-ups deleted {sum(deleted_counts)} live attachments; "
               f"{len(impossible_pairs)} of {len(pairs)} reads saw counters that never coexisted, such as {impossible_pairs[:3]}")
    if sum(deleted_counts) or impossible_pairs:
        raise BugError(summary)
    print(summary)


if __name__ == "__main__":
    run_case(run_test)
