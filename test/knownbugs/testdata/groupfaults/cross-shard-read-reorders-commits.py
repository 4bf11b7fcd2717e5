#!/usr/bin/python3
"""A read across shards through the proxy shows a commit without an earlier one. Plain use, no fault.

Steps: one client moves money between two accounts on different shards. The proxy refuses that as one transaction, so the
client commits the debit, waits for the reply, and then commits the credit. Other clients read both balances in one
statement, under READ COMMITTED and under REPEATABLE READ. The control runs the same clients before the cutover.

Expected: the sum of the balances is 0 or -1, as on the unsplit database. docs/proxy.md promises its answer, and the
list of the ways in which a client can notice the split has no such case.
Got: other sums, such as 1 or -2: a snapshot has a commit, but lacks one that was acknowledged before that one was sent.
"""
import time
from harness import SetupError, find_key, run_scenario

DEBITED, CREDITED = find_key(0, 2), find_key(1, 2)
DEFINITION = f"""
CREATE TABLE shipments(id bigint, account_id bigint, balance bigint NOT NULL, PRIMARY KEY (id, account_id));
INSERT INTO shipments VALUES (1, {DEBITED}, 0), (2, {CREDITED}, 0)"""


def run(environment, is_control):
    environment.create_split(DEFINITION, "--proxies", "2")
    if not is_control:
        environment.run_cli("cutover")
    sums = {"READ COMMITTED": [], "REPEATABLE READ": []}

    def transfer_money(connection):
        connection.execute("UPDATE shipments SET balance = balance - 1 WHERE account_id = %s", [DEBITED])
        connection.execute("UPDATE shipments SET balance = balance + 1 WHERE account_id = %s", [CREDITED])

    def read_sum(connection, level):
        connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        sums[level].append(connection.execute("SELECT sum(balance) FROM shipments").fetchone()[0])
        connection.execute("COMMIT")

    errors = [environment.start_client(environment.connect_proxy, transfer_money)]
    for index, level in enumerate(sums):
        errors.append(environment.start_client(lambda index=index: environment.connect_proxy(index),
                                               lambda connection, level=level: read_sum(connection, level)))
    time.sleep(20)
    environment.stop_clients()
    if any(errors) or not all(sums.values()):
        raise SetupError(f"errors={errors}")
    wrong_counts = {level: sum(value not in (0, -1) for value in values) for level, values in sums.items()}
    return any(wrong_counts.values()), "; ".join(
        f"{level}: {wrong_counts[level]} of {len(values)} sums are neither 0 nor -1, from {min(values)} to {max(values)}"
        for level, values in sums.items())


run_scenario(run)
