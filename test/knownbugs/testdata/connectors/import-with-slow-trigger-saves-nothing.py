#!/usr/bin/python3
"""`import` saves nothing if the table's triggers take 35 ms per row, however often it is repeated.

Steps: an insert takes 35 ms; a trigger's pg_sleep stands for an aggregate that it recomputes. Import 2,000 rows from a file.
--control has 5 ms per row.

Expected: the rows are imported in about 70 s.
Got: exit 1 after 60 s, and no row is stored. There is no option for the batch size or the timeout.
"""
import os
import sys

from harness import run_check

ROW_COUNT = 2000


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql(f"""CREATE TABLE ship (k int PRIMARY KEY, n int);
        CREATE FUNCTION update_totals() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN PERFORM pg_sleep({0.005 if is_control else 0.035}); RETURN NULL; END $$;
        CREATE TRIGGER update_totals AFTER INSERT ON ship FOR EACH ROW EXECUTE FUNCTION update_totals()""")
    cluster.start_nodes_on_postgresql("ship", "k")
    with open(os.path.join(cluster.directory, "rows.csv"), "w") as file:
        file.write("k,n\n" + "".join(f"{key},0\n" for key in range(ROW_COUNT)))
    result = cluster.run_cli("import", "rows.csv", timeout=200)
    # The lock waits for a batch that is still running.
    with cluster.connect() as connection, connection.transaction():
        connection.execute("LOCK ship IN SHARE MODE")
        [(row_count,)] = connection.execute("SELECT count(*) FROM ship")
    return result.returncode != 0, f"exit {result.returncode}, {row_count} of {ROW_COUNT} rows stored: {result.stderr.strip()[-250:]}"


run_check(check)
