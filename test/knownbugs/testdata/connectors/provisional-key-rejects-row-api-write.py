#!/usr/bin/python3
"""During a partial cutover, the row API rejects a valid write on the source whose trigger inserts a child before the row.

Steps: a BEFORE INSERT trigger on `ship` inserts a row of `items`, whose foreign key is deferred and whose shard key `prepare`
has added. Cut over one of two shards, and PUT a shipment of the shard that is still on the source. Roll back, and do the same
for the other shard. --control inserts the rows with plain SQL after check_key.

Expected: 201 both times.
Got: 400 "the table rejects the row: ... is not the write side of shard 1 (SQLSTATE TS001)" for a row of shard 0.
"""
from harness import find_key_in_shard, run_check


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql("""CREATE TABLE ship (id bigint PRIMARY KEY, account bigint NOT NULL);
        CREATE TABLE items (id bigserial PRIMARY KEY, ship_id bigint NOT NULL REFERENCES ship DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION add_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO items (ship_id) VALUES (NEW.id);
          RETURN NEW;
        END $$;
        CREATE TRIGGER add_item BEFORE INSERT ON ship FOR EACH ROW EXECUTE FUNCTION add_item();
        INSERT INTO ship VALUES (1, 1), (2, 2)""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "items")
    cluster.require_cli("prepare")
    cluster.start_split()
    failures = []
    for moved_shard in (0, 1):
        cluster.run_handoff("cutover", "--shards", str(moved_shard), "--relax-constraints")
        shipment, account = 10 + moved_shard, find_key_in_shard(1 - moved_shard, 2)
        if is_control:
            cluster.run_sql(f"SELECT {cluster.get_metadata_schema()}.check_key('{account}'); INSERT INTO ship VALUES ({shipment}, {account})")
        elif (response := cluster.send_request("PUT", f"/v1/rows/{shipment}/{account}", {})).status != 201:
            failures.append((response.status, response.body["error"]))
        cluster.run_handoff("rollback")
    return bool(failures), f"{len(failures)} of 2 writes failed: {failures}"


run_check(check)
