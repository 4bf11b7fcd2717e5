#!/usr/bin/python3
"""Currval and lastval return an older id, without an error, after the session has written on another side.

Steps, in one session without BEGIN: insert a shipment of account A, insert one of account B in another shard, update
account A, and run SELECT currval('shipments_id_seq'). Then insert a shipment, and record it in the unsplit table audit
by `INSERT INTO audit (shipment_id) VALUES (lastval())`.
Expected: the id of the last inserted shipment both times, or TS005.
Got: currval returns the id of A's shipment, and the audit row stores the id of the session's earlier insert into an unsplit table.
Control: no statement between the insert and `SELECT currval` or `SELECT lastval`.
"""
from harness import BASE_DEFINITION, BugError, find_account, is_refusal, require_success, run_case, run_statement

DEFINITION = BASE_DEFINITION + "CREATE TABLE logins (id bigserial PRIMARY KEY); CREATE TABLE audit (shipment_id bigint);"


def run_session(connection, is_control):
    """Returns the statements whose value is not the id of the session's last shipment."""
    first, second = find_account(1), find_account(2)
    insert = "INSERT INTO shipments (account_id) VALUES (%s) RETURNING id"
    differences = []

    def compare_value(statement, expected):
        actual = run_statement(connection, statement)
        if actual != expected and not is_refusal(actual):
            differences.append(f"{statement}: expected {expected}, got {actual}")

    require_success(connection, "INSERT INTO logins DEFAULT VALUES")
    require_success(connection, insert, [first])
    last_id = require_success(connection, insert, [second])
    if not is_control:
        require_success(connection, f"UPDATE accounts SET name = 'changed' WHERE id = {first}")
    compare_value("SELECT currval('shipments_id_seq')", last_id)
    last_id = require_success(connection, insert, [second])
    compare_value("SELECT lastval()" if is_control else
                  "INSERT INTO audit (shipment_id) VALUES (lastval()) RETURNING shipment_id", last_id)
    return differences


def run_test(split, is_control):
    split.start_split(DEFINITION)
    split.cut_over()
    with split.connect_to_reference() as reference, split.connect_to_proxy() as proxy:
        assert not run_session(reference, is_control), "the unsplit database has failed the test"
        if differences := run_session(proxy, is_control):
            raise BugError("\n".join(differences))


if __name__ == "__main__":
    run_case(run_test)
