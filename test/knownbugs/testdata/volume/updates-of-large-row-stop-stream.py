#!/usr/bin/python3
"""A few thousand small updates of one row with a large TOAST value stop that shard's stream for minutes, or for good.

Steps: split a table of 200,000 rows whose primary key contains the shard key, so that it keeps its replica identity.
One row has a document of 4.7 MB. Raise a counter in that row 5,000 times, each in its own transaction, which takes the
source about a second. Then update the other rows. No fault is injected. The control raises the counter of a row
without a TOAST value.

Expected: every write reaches its shard within 5 s. The script allows 40.
Got: on idle cores a lag of 139 s. On a busy machine the shard of that row fails the same batch without end, with "terminating connection due to idle-in-transaction
timeout (25P03)". No later write reaches it, and its cutover is refused. Deleting the row does not help, because the
batch stays in the log.
"""
import time
from harness import SetupError, run_scenario

UPDATE_COUNT, TIMEOUT_SECONDS = 5000, 40


def check_stream_continues(environment, is_control):
    environment.create_databases("""
        CREATE TABLE shipments (id bigint, account_id bigint, scan_count int NOT NULL DEFAULT 0, document text, PRIMARY KEY (account_id, id));
        INSERT INTO shipments SELECT number, number % 10, 0, repeat('x', 200) FROM generate_series(1, 200000) number;
        UPDATE shipments SET document = repeat('{"event": "scanned", "location": "warehouse"}, ', 100000) WHERE id = 1; ANALYZE""")
    environment.create_cluster()
    environment.copy_tables()
    if environment.run_on_source("SELECT relreplident FROM pg_class WHERE relname = 'shipments'") != [("d",)]:
        raise SetupError("expected REPLICA IDENTITY DEFAULT")
    environment.run_on_source(f"""DO $$ BEGIN FOR number IN 1..{UPDATE_COUNT} LOOP
        UPDATE shipments SET scan_count = scan_count + 1 WHERE account_id = 1 AND id = {11 if is_control else 1}; COMMIT; END LOOP; END $$""")
    environment.run_on_source("UPDATE shipments SET scan_count = -1 WHERE id BETWEEN 100 AND 200")
    start_time, is_deleted = time.monotonic(), False
    while (elapsed_seconds := time.monotonic() - start_time) < TIMEOUT_SECONDS:
        source_digest, shard_digest = environment.compute_digests("shipments")
        if source_digest == shard_digest:
            return False, f"the shards equal the source after {elapsed_seconds:.0f} s"
        if elapsed_seconds > TIMEOUT_SECONDS / 2 and not is_deleted:
            is_deleted = environment.run_on_source("DELETE FROM shipments WHERE account_id = 1 AND id = 1")
        time.sleep(3)
    with open(environment.shard_server.data_directory + ".log") as file:
        timeout_count = file.read().count("idle-in-transaction timeout")
    details = f"idle_timeout_count={timeout_count}, problems={environment.list_problems()}"
    return True, f"a shard lacks writes after {TIMEOUT_SECONDS} s: {details}"


run_scenario(check_stream_continues)
