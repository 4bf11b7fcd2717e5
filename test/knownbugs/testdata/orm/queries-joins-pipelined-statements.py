#!/usr/bin/python3
"""Before `start`, `queries` takes pipelined autocommit statements for one transaction, and its false refusal blocks `cutover`.

Steps:
1. Before `start`, send one UPDATE for each of four accounts on one connection, each followed by its own Sync, without waiting for
   the replies. postgres.js, and Drizzle on it, do that for concurrent queries by default. Each is a transaction of its own.
2. `start`, wait until ready, and run `queries` and `cutover`.

Expected: nothing is refused. The same pipeline works after the cutover.
Got: `queries` reports a transaction that "writes or locks rows of several shards", and `cutover` is refused. The printed fix asks
for what the application already does.

--control sends the pipeline after `start`.
"""
from psycopg import pq

from harness import SHARD_COUNT, BugError, SetupError, find_shard_key, run_case

DEFINITION = """
CREATE TABLE orders (id bigserial PRIMARY KEY, account_id bigint NOT NULL, total int NOT NULL DEFAULT 0);
INSERT INTO orders (account_id) SELECT generate_series(1, 40);"""


def send_pipelines(split):
    with split.open_connection("proxy") as connection:
        libpq_connection = connection.pgconn
        libpq_connection.enter_pipeline_mode()
        for _ in range(30):
            for shard in range(SHARD_COUNT):
                libpq_connection.send_query_params(b"UPDATE orders SET total = total + 1 WHERE account_id = $1",
                                                   [str(find_shard_key(shard)).encode()])
                libpq_connection.pipeline_sync()
            sync_count = 0
            while sync_count < SHARD_COUNT:
                result = libpq_connection.get_result()
                if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
                    raise SetupError(f"a pipelined UPDATE failed: {result.error_message}")
                sync_count += result is not None and result.status == pq.ExecStatus.PIPELINE_SYNC
        libpq_connection.exit_pipeline_mode()


def run_test(split, is_control):
    split.start_cluster(DEFINITION)
    if not is_control:
        send_pipelines(split)
    split.copy_tables()
    send_pipelines(split)
    queries_status, report = split.run_cli("queries")
    cutover_status, _ = split.run_cli("cutover")
    split.require_cli("cutover", "--accept-unsupported-queries")
    send_pipelines(split)
    if queries_status != 0:
        raise BugError(f"the pipeline works after the cutover, but queries exited with {queries_status} and cutover with "
                       f"{cutover_status}:\n{report[report.find('Transactions'):]}")
    return "queries refuses nothing"


run_case(run_test)
