#!/usr/bin/python3
"""An AFTER trigger of one row API write sees the rows of other clients' later writes, and stores values that no order gives.

Steps: an AFTER INSERT trigger on `ship` locks the account, counts its shipments, and records that ordinal in the co-located
table `events`. Split, and cut over. 20 clients then PUT 10 shipments each into one account. --control inserts them with plain
SQL from 20 connections.

Expected: the ordinals 1 to 200, once each, as with plain SQL.
Got: most ordinals are missing and others repeat, although every PUT returned 201. So a trigger for "the first" or "every
hundredth" row, or one that records a running total, is skipped or wrong. It happens before the cutover too.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import SetupError, compute_shard, run_check

CLIENT_COUNT, WRITES_PER_CLIENT, ACCOUNT = 20, 10, 7


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql(f"""CREATE TABLE accounts (id bigint PRIMARY KEY); INSERT INTO accounts VALUES ({ACCOUNT});
        CREATE TABLE ship (id bigint, account bigint REFERENCES accounts, PRIMARY KEY (id, account));
        CREATE TABLE events (ship_id bigint, account bigint, ordinal int, PRIMARY KEY (ship_id, account));
        CREATE FUNCTION record_ordinal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM FROM accounts WHERE id = NEW.account FOR NO KEY UPDATE;
          INSERT INTO events SELECT NEW.id, NEW.account, count(*) FROM ship WHERE account = NEW.account;
          RETURN NULL;
        END $$;
        CREATE TRIGGER record_ordinal AFTER INSERT ON ship FOR EACH ROW EXECUTE FUNCTION record_ordinal()""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "accounts:id", "--colocate", "events")
    cluster.start_split()
    cluster.run_handoff("cutover")
    database = f"shard_{compute_shard(ACCOUNT, 2)}"

    def insert_shipments(client):
        with cluster.connect(database) as connection:
            for shipment in range(client * WRITES_PER_CLIENT, (client + 1) * WRITES_PER_CLIENT):
                if is_control:
                    connection.execute("INSERT INTO ship VALUES (%s, %s)", [shipment, ACCOUNT])
                elif (response := cluster.send_request("PUT", f"/v1/rows/{shipment}/{ACCOUNT}", {})).status != 201:
                    raise SetupError(f"PUT returned {response}")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(insert_shipments, range(CLIENT_COUNT)))
    [(event_count, ordinal_count)] = cluster.run_sql("SELECT count(*), count(DISTINCT ordinal) FROM events", database)
    return ordinal_count != event_count, f"{event_count} events have {ordinal_count} distinct ordinals, expected {event_count}"


run_check(check)
