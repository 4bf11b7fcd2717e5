#!/usr/bin/python3
"""`queries` passes a transaction that creates an account and then updates another. After the cutover 3 of 4 fail.

Steps:
1. A sign-up with a referral: BEGIN; INSERT INTO accounts (the id is generated); UPDATE the referring account; COMMIT.
2. Run it 40 times through the proxy, and then `queries`. Cut over, and run it 40 times more.

Expected: `queries` exits with 1, or every transaction commits.
Got: `queries` exits with 0. After the cutover the insert goes to a random shard, and the update gets TS005
unless that is the referrer's: about 30 of 40 with 4 shards, and 63 of 64 with the default count.

--control runs the UPDATE before the INSERT, which then takes the transaction's shard.
"""
from harness import BugError, SetupError, is_error, run_case

DEFINITION = """
CREATE TABLE accounts (id bigserial PRIMARY KEY, credit int NOT NULL DEFAULT 0);
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL REFERENCES accounts);
INSERT INTO accounts SELECT FROM generate_series(1, 40);
INSERT INTO orders (account_id) SELECT id FROM accounts;"""
TRANSACTION_COUNT = 40


def list_errors(split, is_control):
    statements = []
    for referrer_id in range(1, TRANSACTION_COUNT + 1):
        writes = ["INSERT INTO accounts (credit) VALUES (0) RETURNING id",
                  f"UPDATE accounts SET credit = credit + 5 WHERE id = {referrer_id}"]
        statements += ["BEGIN", *(reversed(writes) if is_control else writes), "COMMIT"]
    return list(filter(is_error, split.get_replies("proxy", *statements)))


def run_test(split, is_control):
    split.start_cluster(DEFINITION, "--colocate", "accounts:id")
    split.copy_tables()
    if errors := list_errors(split, is_control):
        raise SetupError(f"transactions fail before the cutover: {errors[0]}")
    if split.run_cli("queries")[0] == 1:
        return "queries predicts a refusal"
    split.require_cli("cutover")
    if errors := list_errors(split, is_control):
        raise BugError(f"queries refused nothing, but {len(errors)} of {TRANSACTION_COUNT} transactions got {errors[0]}")


run_case(run_test)
