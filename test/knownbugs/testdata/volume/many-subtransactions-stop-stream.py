#!/usr/bin/python3
"""One transaction with many subtransactions, on a table outside the split, stops the stream for good.

Steps: split shipments, and wait until it is ready. Run one PL/pgSQL loop that inserts 500,000 rows of 1.5 kB into an
unrelated table, each in a block with an EXCEPTION clause (the same as one SAVEPOINT per row). It takes about 10 s. Then
update shipments. No fault is injected. The control runs the same loop without the EXCEPTION clause.

Expected: the update reaches the shards, at the latest once PostgreSQL has decoded that transaction once.
Got: the reader reports "the server of total sent nothing for 20s", terminates the WAL sender, and starts to decode the
same transaction again, about every 35 s and without end. No later write reaches a shard or the index, every
handoff is refused, and the slot keeps retaining WAL.
"""
import time
from harness import SetupError, run_scenario

SUBTRANSACTION_COUNT = 500_000
TIMEOUT_SECONDS, MAX_TERMINATION_COUNT = 170, 4


def check_stream_continues(environment, is_control):
    environment.create_databases("""CREATE TABLE imported_codes (id int PRIMARY KEY, payload text);
        CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, weight int NOT NULL DEFAULT 0);
        INSERT INTO shipments (account_id) SELECT number % 10 FROM generate_series(1, 1000) number""")
    environment.create_cluster()
    environment.copy_tables()
    handler = "" if is_control else "EXCEPTION WHEN unique_violation THEN NULL;"
    environment.run_on_source(f"""DO $$ BEGIN FOR number IN 1..{SUBTRANSACTION_COUNT} LOOP
        BEGIN INSERT INTO imported_codes VALUES (number, repeat('x', 1500)); {handler} END; END LOOP; END $$""")
    environment.run_on_source("UPDATE shipments SET weight = 1")
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < TIMEOUT_SECONDS:
        source_digest, shard_digest = environment.compute_digests("shipments")
        if source_digest == shard_digest:
            return False, f"the update reached the shards after {elapsed_seconds:.0f} s"
        with open(environment.source_server.data_directory + ".log") as file:
            termination_count = file.read().count("terminating connection due to administrator command")
        if termination_count >= MAX_TERMINATION_COUNT:
            break
        time.sleep(1)
    details = f"the shards lack the update after {elapsed_seconds:.0f} s; termination_count={termination_count}"
    if termination_count == 0:
        return False, f"one WAL sender is still decoding: {details}"
    if not any("sent nothing for 20s" in line for line in environment.read_node_logs()):
        raise SetupError(f"the WAL sender was terminated for another reason: {details}")
    return True, f"{details}, problems={environment.list_problems()}"


run_scenario(check_stream_continues)
