#!/usr/bin/python3
"""Two SERIALIZABLE transactions commit a write skew between a shard and the source.

Steps: T1 deactivates carrier 3 after it has counted no shipment of it. T2 inserts a shipment of carrier 3 after a keyed
join has shown it the carrier as active. Both read before either writes. Each writes on one side only.
Expected: one of them gets 40001, as on the unsplit database, or TS005.
Got: both commit, and an inactive carrier has a shipment. No serial order gives that result.
Control: the same schedule through the proxy before the cutover.
"""
from harness import BASE_DEFINITION, BugError, is_error, run_case, run_statement


def run_schedule(connect):
    """Returns the errors of the schedule, and the count of shipments whose carrier is inactive."""
    with connect() as first, connect() as second:
        results = [run_statement(connection, statement) for connection, statement in [
            (first, "BEGIN ISOLATION LEVEL SERIALIZABLE"), (second, "BEGIN ISOLATION LEVEL SERIALIZABLE"),
            (first, "SELECT count(*) FROM shipments WHERE carrier_id = 3"),
            (second, "SELECT c.is_active FROM accounts a, carriers c WHERE a.id = 1 AND c.id = 3"),
            (second, "INSERT INTO shipments (account_id, carrier_id) VALUES (1, 3)"), (second, "COMMIT"),
            (first, "UPDATE carriers SET is_active = false WHERE id = 3"), (first, "COMMIT")]]
        print(results)
        query = "SELECT count(*) FROM shipments s JOIN carriers c ON c.id = s.carrier_id WHERE NOT c.is_active"
        return list(filter(is_error, results)), run_statement(first, query)


def run_test(split, is_control):
    split.start_split(BASE_DEFINITION)
    if not is_control:
        split.cut_over()
    errors, violation_count = run_schedule(split.connect_to_reference)
    assert errors and violation_count == [(0,)], "the unsplit database has failed the test"
    errors, violation_count = run_schedule(split.connect_to_proxy)
    if violation_count != [(0,)]:
        raise BugError(f"expected 40001 for one transaction; got errors={errors}, violation_count={violation_count}")


if __name__ == "__main__":
    run_case(run_test)
