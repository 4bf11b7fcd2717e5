#!/usr/bin/python3
"""After a partial cutover, an UPDATE on the source takes the unique value of a moved row, while another client updates
the same source row. Expects 23505 within 2 s. --control makes that client update another row."""
from harness import *


def check_update(environment, is_control):
    server = environment.create_cluster("""
        CREATE TABLE loads (account int, id bigint, rank int UNIQUE DEFERRABLE, update_count int DEFAULT 0, PRIMARY KEY (account, id));
        INSERT INTO loads SELECT n, 1, n FROM generate_series(1, 40) n""")
    environment.copy_table()
    environment.run_cli("cutover", "--shards", "0", "--relax-constraints")
    shard_accounts, source_accounts = ([n for n in range(1, 40) if compute_shard(n, 2) == shard] for shard in range(2))
    time.sleep(4)  # The trigger is installed in the background.

    def create_update(database, account):
        connection = server.connect(database)
        return lambda: connection.execute("UPDATE loads SET update_count = update_count + 1 WHERE account = %s", (account,))

    arrival_times = {}

    def create_poll():
        connection, query = server.connect("source"), f"SELECT update_count FROM loads WHERE account = {shard_accounts[0]}"
        return lambda: arrival_times.setdefault(connection.execute(query).fetchone()[0], time.monotonic())

    results = []
    with Load(lambda: create_update("shard_0", shard_accounts[0]), 1, 0.01), Load(create_poll, 1, 0.01), \
            Load(lambda: create_update("source", source_accounts[is_control]), 1, 0.01):
        for _ in range(4):
            start_time = time.monotonic()
            try:
                result = server.run_sql("source", f"UPDATE loads SET rank = {shard_accounts[1]} WHERE account = {source_accounts[0]}")
            except psycopg.Error as error:
                result = error.sqlstate
            results.append((result, round(time.monotonic() - start_time, 1)))
            time.sleep(0.5)
    times = sorted(arrival_times.values())
    max_stall = max(later - earlier for earlier, later in zip(times, times[1:]))
    return any(result != "23505" or duration > 2 for result, duration in results), f"results={results}, max_stream_stall={max_stall:.1f} s"


run_scenario(check_update)
