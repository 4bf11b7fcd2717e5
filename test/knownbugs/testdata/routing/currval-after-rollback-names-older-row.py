#!/usr/bin/python3
"""After `tablesplit rollback`, currval returns the id of a row from before the cutover, so a child gets the wrong parent.

Steps, in one session without BEGIN: insert a shipment; cutover; insert a second shipment; rollback; insert an item whose
shipment_id is currval('shipments_id_seq').
Expected: the item belongs to the second shipment, or TS005, as after a cutover between the two inserts.
Got: the item belongs to the first shipment, without an error.
Control: no rollback.
"""
from harness import BASE_DEFINITION, BugError, is_refusal, require_success, run_case, run_statement

INSERT = "INSERT INTO shipments (account_id) VALUES (1) RETURNING id"


def run_test(split, is_control):
    split.start_split(BASE_DEFINITION)
    with split.connect_to_proxy() as proxy:
        require_success(proxy, INSERT)
        require_success(proxy, "SELECT currval('shipments_id_seq')")
        split.cut_over()
        expected = require_success(proxy, INSERT)
        if not is_control:
            split.require_cli("rollback")
        actual = run_statement(proxy, "INSERT INTO items (account_id, shipment_id) VALUES (1, currval('shipments_id_seq')) RETURNING shipment_id")
    if actual != expected and not is_refusal(actual):
        raise BugError(f"expected the parent {expected}, got {actual}")


if __name__ == "__main__":
    run_case(run_test)
