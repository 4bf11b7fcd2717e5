#!/usr/bin/python3
"""After a partial cutover, repeats a two-row INSERT ON CONFLICT DO NOTHING on the source. Its second row duplicates an
unchanged row of the other shard, which has 50 unrelated updates per second. --control omits DEFERRABLE from another constraint."""
from harness import *

ATTEMPT_COUNT = 20


def check_insert(environment, is_control):
    server = environment.create_cluster(f"""
        CREATE TABLE loads (account int, id bigint, code text UNIQUE, rank int UNIQUE {"" if is_control else "DEFERRABLE"},
            update_count int DEFAULT 0, PRIMARY KEY (account, id));
        INSERT INTO loads SELECT n, 1, 'code' || n, n FROM generate_series(1, 40) n""")
    environment.copy_table()
    environment.run_cli("cutover", "--shards", "0", "--relax-constraints")
    shard_account, source_account = (next(n for n in range(1, 40) if compute_shard(n, 2) == shard) for shard in range(2))
    time.sleep(4)  # The trigger is installed in the background.

    def create_update():
        connection = server.connect("shard_0")
        return lambda: connection.execute("UPDATE loads SET update_count = update_count + 1 WHERE account = %s", (shard_account,))

    results = []
    with Load(create_update, 1, 0.02):
        for index in range(ATTEMPT_COUNT):
            try:
                results.append(server.run_sql("source", f"""INSERT INTO loads VALUES ({source_account}, {100 + index}, 'new{index}'),
                    ({source_account}, {200 + index}, 'code{shard_account}') ON CONFLICT (code) DO NOTHING"""))
            except psycopg.Error as error:
                results.append(error.sqlstate)
            time.sleep(0.3)
    return results.count(1) < ATTEMPT_COUNT / 2, f"results={results}, expected a row count of 1 each"


run_scenario(check_insert)
