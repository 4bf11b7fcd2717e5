#!/usr/bin/python3
"""An explicit id is not checked across shards if another column of its unique key is left to a constant default.

Steps: documents has the primary key (id, revision), a sequence for id and DEFAULT 1 for revision. The cutover needs no
--relax-constraints. Then insert the id of an existing row, without revision, for an account of another shard.
Expected: 23505, as on the unsplit database.
Got: INSERT 0 1. Two rows have one primary key, so reads across shards get TS002 and `rollback` is refused.
Control: the INSERT gives revision = 1 itself.
"""
from harness import BASE_DEFINITION, BASE_GROUP, BugError, find_account, is_error, run_case, run_statement

DEFINITION = BASE_DEFINITION + """
CREATE TABLE documents (id bigserial, revision int NOT NULL DEFAULT 1, account_id bigint NOT NULL REFERENCES accounts,
  PRIMARY KEY (id, revision));
INSERT INTO documents (account_id) SELECT id FROM accounts ORDER BY id;
"""


def run_test(split, is_control):
    split.start_split(DEFINITION, BASE_GROUP + ("--colocate", "documents"))
    split.cut_over()
    row_id, account = find_account(1), find_account(2)
    insert = f"INSERT INTO documents (id, account_id) VALUES ({row_id}, {account})"
    if is_control:
        insert = f"INSERT INTO documents (id, account_id, revision) VALUES ({row_id}, {account}, 1)"
    with split.connect_to_reference() as reference, split.connect_to_proxy() as proxy:
        expected, actual = run_statement(reference, insert), run_statement(proxy, insert)
        assert is_error(expected), "the unsplit database has accepted the duplicate"
        if not is_error(actual):
            raise BugError(f"expected {expected}, got {actual}; a later read across shards gets "
                           f"{run_statement(proxy, 'SELECT count(*) FROM shipments')}")


if __name__ == "__main__":
    run_case(run_test)
