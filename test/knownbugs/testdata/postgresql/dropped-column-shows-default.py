#!/usr/bin/python3
"""P24, P3, P75: while migrate drops a column, reads show its default for a row that has another value.

The control drops another column. --cut-over runs the migration after a cutover.
"""
import collections
from harness import *


def run_case(environment, is_control):
    server = environment.create_cluster("CREATE TABLE loads (account bigint, id bigint, seq bigint, other bigint, PRIMARY KEY (account, id));"
                                        "INSERT INTO loads VALUES (1, 1, 1, 1)", shard_count=4)
    environment.copy_table()
    shard_database, counts = f"shard_{compute_shard(1, 4)}", collections.Counter()

    def run_migration(statement):
        with open(os.path.join(environment.directory, "migration.sql"), "w") as file:
            file.write(statement)
        environment.run_cli("migrate", file.name)

    def create_operation():
        writer, reader = server.connect(shard_database if "--cut-over" in sys.argv else "source"), server.connect(shard_database, prepare_threshold=None)

        def run_operation():
            writer.execute("UPDATE loads SET seq = seq + 1 WHERE account = 1")
            counts["SQL on the shard", reader.execute("SELECT to_jsonb(loads) FROM loads").fetchone()[0].get("extra", "absent")] += 1
            for query in "", "?from=shards", "?from=total":
                counts["GET" + query, environment.send_request("GET", "/v1/rows/1/1" + query)[2].get("extra", "absent")] += 1
        return run_operation

    run_migration("ALTER TABLE loads ADD COLUMN extra bigint DEFAULT 7")
    server.run_sql("source", "UPDATE loads SET extra = 100")
    environment.run_cli("wait", "--until", "ready")
    if "--cut-over" in sys.argv:
        environment.run_cli("cutover")
    with Load(create_operation, 2, 0.005):
        with server.connect(shard_database) as report:  # A report of 1.5 s delays the shard's ALTER TABLE.
            thread = threading.Thread(target=report.execute, args=["SELECT pg_sleep(1.5) FROM loads"])
            thread.start()
            run_migration("ALTER TABLE loads DROP COLUMN " + ("other" if is_control else "extra"))
            thread.join()
    wrong_counts = {key: count for key, count in counts.items() if key[1] not in (100, "absent")}
    return bool(wrong_counts), f"expected extra=100 or no such column; other values: {wrong_counts} of {sum(counts.values())} reads"


run_scenario(run_case)
