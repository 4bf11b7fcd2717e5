#!/usr/bin/python3
"""A read across shards returns half of a transaction, although no constraint is ever violated. Plain use.

Steps: shipments has a unique column dock, which the cutover relaxes. Each writer passes its own dock between two accounts
on different shards: it commits the release, waits for the reply, and then commits the new assignment. Each of these
transactions also sets accounts.dock_count. So no two rows ever have one dock, and in every committed state dock_count is
the account's number of docks. Readers on three proxies compare the two in one statement across shards. In the control
the two accounts of a writer use different docks.

Expected: no mismatch, or TS002: "the total tables cannot answer: they ... hold back a row" (docs/proxy.md).
Got: the statement succeeds, and returns an account whose dock_count is 1 although it has no shipment with a dock.
"""
import time
from harness import SetupError, find_key, run_scenario

SHARD_COUNT, WRITER_COUNT = 4, 4
PAIRS = [[find_key((writer + side) % SHARD_COUNT, SHARD_COUNT, 1000 * (2 * writer + side + 1)) for side in (0, 1)]
         for writer in range(WRITER_COUNT)]
DEFINITION = f"""
CREATE TABLE accounts(id bigint PRIMARY KEY, dock_count int NOT NULL DEFAULT 0);
CREATE TABLE shipments(id bigint, account_id bigint REFERENCES accounts, dock int UNIQUE, PRIMARY KEY (id, account_id));
INSERT INTO accounts SELECT unnest(ARRAY{sum(PAIRS, [])});
INSERT INTO shipments SELECT id, id FROM accounts"""
QUERY = """SELECT a.id, dock_count, count(dock) FROM accounts a JOIN shipments ON account_id = a.id
GROUP BY a.id HAVING dock_count <> count(dock)"""


def run(environment, is_control):
    environment.create_split(DEFINITION, "--colocate", "accounts:id", "--proxies", "3", shard_count=SHARD_COUNT)
    environment.run_cli("cutover", "--relax-constraints")
    results = []

    def pass_dock(connection, writer):
        for account in PAIRS[writer]:
            for dock in (account if is_control else writer, None):
                with connection.transaction():
                    connection.execute("UPDATE shipments SET dock = %s WHERE account_id = %s", [dock, account])
                    connection.execute("UPDATE accounts SET dock_count = %s WHERE id = %s", [int(dock is not None), account])
                time.sleep(0 if dock is None else 0.01)

    write_errors = [environment.start_client(environment.connect_proxy, lambda connection, writer=writer: pass_dock(connection, writer))
                    for writer in range(WRITER_COUNT)]
    for reader in range(6):
        environment.start_client(lambda index=reader % 3: environment.connect_proxy(index),
                                 lambda connection: results.append(connection.execute(QUERY).fetchall()), 0.002)
    deadline = time.monotonic() + (20 if is_control else 140)
    while time.monotonic() < deadline and not any(results):
        time.sleep(0.5)
    environment.stop_clients()
    if any(write_errors) or not results:
        raise SetupError(f"write_errors={write_errors}")
    mismatches = [rows for rows in results if rows]
    return bool(mismatches), f"{len(mismatches)} of {len(results)} reads show a part of a transaction: (id, dock_count, docks) = {mismatches[:3]}"


run_scenario(run)
