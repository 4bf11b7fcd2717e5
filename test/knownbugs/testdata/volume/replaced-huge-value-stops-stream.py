#!/usr/bin/python3
"""An update whose old and new values have over 1 GB together stops the stream to every sink for good.

Steps: split a table whose primary key lacks the shard key, so that tablesplit sets REPLICA IDENTITY FULL. Store a bytea
of 520 MiB in one row, which replicates. Replace it with another of that size, then set it to NULL, and update the other
rows. No fault is injected. The control sets it to NULL first, and then stores the second value.

Expected: every write reaches the shards, or else the sinks are repaired once the value is gone, as after an unmappable byte.
Got: the WAL sender fails with 54000 ("string buffer exceeds maximum allowed length") at the same record in every
attempt. No later write reaches any sink, although the row is small again, and `status` says "remove the conflict,
and the stream resumes by itself".
"""
import time
from harness import SetupError, run_scenario

VALUE_MEBIBYTES, TIMEOUT_SECONDS = 520, 70
DIGEST_QUERY = "SELECT coalesce(sum(weight), 0) + coalesce(sum(length(document)), 0) FROM shipments"


def check_stream_continues(environment, is_control):
    environment.create_databases("""CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, weight int,
            document bytea COMPRESSION lz4);
        INSERT INTO shipments (account_id) SELECT number % 10 FROM generate_series(1, 1000) number""")
    environment.create_cluster()
    environment.copy_tables()

    def store_document(pattern):
        environment.run_on_source(f"UPDATE shipments SET document = repeat(%s, {VALUE_MEBIBYTES << 17})::bytea WHERE id = 1", [pattern])

    def wait_for_shards():
        expected, deadline = environment.run_on_source(DIGEST_QUERY)[0][0], time.monotonic() + TIMEOUT_SECONDS
        while expected != sum(environment.run_on_shard(shard, DIGEST_QUERY)[0][0] for shard in range(2)):
            if time.monotonic() > deadline:
                return False
            time.sleep(1)
        return True

    store_document("abcdefgh")
    if not wait_for_shards():
        raise SetupError("the first value did not reach its shard")
    for pattern in [None] * is_control + ["12345678", None]:
        store_document(pattern)
    environment.run_on_source("UPDATE shipments SET weight = 1")
    if wait_for_shards():
        return False, "the shards equal the source"
    problems = environment.list_problems()
    if not any("54000" in problem for problem in problems):
        raise SetupError(f"the shards are behind for another reason: problems={problems}")
    return True, f"the shards lack the last update after {TIMEOUT_SECONDS} s: problems={problems}"


run_scenario(check_stream_continues)
