#!/usr/bin/python3
"""After a partial cutover, an unrouted UPDATE that finds one row on the source misses one on a shard. --control waits for the stream."""
import psycopg

from harness import Environment, compute_shard, run_scenario
from two_servers import start_split, stop_nodes


def check_update(environment: Environment, is_control: bool) -> tuple[bool, str]:
    source, shards = start_split(environment)
    environment.run_cli("cutover", "--shards", "0")
    if not is_control:
        stop_nodes(environment)
    for shard, (server, database) in enumerate([(shards, "shard_0"), (source, "source")]):
        account = next(key for key in range(1, 21) if compute_shard(key, 2) == shard)
        server.run_sql(database, "UPDATE loads SET label = 'new' WHERE account = %s", [account])
    if is_control:
        environment.run_cli("wait", "--until", "caught-up")
    try:
        row_count = source.run_sql("source", "UPDATE loads SET label = 'seen' WHERE account > 0 AND label = 'new'")
    except psycopg.Error as error:
        return error.sqlstate not in ("TS001", "TS004"), f"sqlstate={error.sqlstate}"
    return row_count != 2, f"the statement updated {row_count} of 2 rows"


run_scenario(check_update)
