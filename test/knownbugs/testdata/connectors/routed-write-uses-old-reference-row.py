#!/usr/bin/python3
"""After a cutover, a routed transaction and a row API trigger read a reference row as it was before a completed commit.

Steps: split `ship` with the reference table `rates`. A BEFORE INSERT trigger copies the current rate into each shipment. Cut
over. Ten times, commit a new rate on the source, and then create a shipment, in turns through the Python router and the row
API. --control leaves out the cutover.

Expected: each shipment has the rate that was committed before it.
Got: most are stored with an earlier rate, without an error.
"""
import os
import sys

from harness import SetupError, run_check

ROUND_COUNT, ACCOUNT = 10, 1


def check(cluster, is_control):
    sys.dont_write_bytecode = True
    sys.path.insert(0, os.path.join(os.environ["CHECKOUT"], "examples", "python"))
    from router import Router, Table

    cluster.start_postgresql()
    cluster.run_sql("""CREATE TABLE rates (id int PRIMARY KEY, cents int); INSERT INTO rates VALUES (1, 0);
        CREATE TABLE ship (id bigint, account bigint, cents int, PRIMARY KEY (id, account));
        CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.cents := (SELECT cents FROM rates WHERE id = 1);
          RETURN NEW;
        END $$;
        CREATE TRIGGER copy_rate BEFORE INSERT ON ship FOR EACH ROW EXECUTE FUNCTION copy_rate()""")
    cluster.start_nodes_on_postgresql("ship", "account", "--reference", "rates")
    cluster.start_split()
    if not is_control:
        cluster.run_handoff("cutover")
    tables = [Table(lambda database=database: cluster.connect(database)) for database in ("source", "shard_0", "shard_1")]
    router = Router("ship", tables[0], tables[1:])
    for number in range(1, ROUND_COUNT + 1):
        cluster.require_cli("wait", "--until", "caught-up")
        cluster.run_sql(f"UPDATE rates SET cents = {number}")
        if number % 2:
            router.run_transaction(ACCOUNT, lambda connection: connection.execute(f"INSERT INTO ship VALUES ({number}, {ACCOUNT})"))
        elif (response := cluster.send_request("PUT", f"/v1/rows/{number}/{ACCOUNT}", {})).status != 201:
            raise SetupError(f"PUT returned {response}")
    rows = router.run_transaction(ACCOUNT, lambda connection: connection.execute("SELECT id FROM ship WHERE cents <> id").fetchall())
    router_count = sum(number % 2 for number, in rows)
    return bool(rows), (f"{router_count} of {ROUND_COUNT // 2} routed inserts and {len(rows) - router_count} of {ROUND_COUNT // 2} "
                        "row API writes stored an outdated rate")


run_check(check)
