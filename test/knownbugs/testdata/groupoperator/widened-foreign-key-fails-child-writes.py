#!/usr/bin/python3
"""After `migrate` widens a child's foreign key column from varchar to text, its open connections can no longer write it.
"""
import random, time
from harness import Load, capture_error, create_cut_over_split, run_scenario

DEFINITION = """
    CREATE TABLE shipments (tracking_number varchar(20), account_id bigint NOT NULL, PRIMARY KEY (tracking_number));
    CREATE TABLE items (id bigserial PRIMARY KEY, tracking_number varchar(20) NOT NULL REFERENCES shipments, note varchar(20));
    INSERT INTO shipments SELECT 'T' || number, number FROM generate_series(1, 10) number;
    INSERT INTO items (tracking_number) SELECT tracking_number FROM shipments"""


def update_item(connection):
    return connection.execute("UPDATE items SET note = 'x' WHERE account_id = %s", (random.randint(1, 10),)).rowcount


def check_scenario(environment, is_control):
    create_cut_over_split(environment, DEFINITION, cutover_flags=("--relax-constraints",))
    file = environment.write_file("widen.sql", f"ALTER TABLE items ALTER {'note' if is_control else 'tracking_number'} TYPE text")
    with Load(environment.connect_to_proxy, update_item) as load:
        environment.run_cli("migrate", file)
        time.sleep(5)
        load.errors, load.latencies = [], []
        time.sleep(5)
    with environment.connect_to_proxy() as connection:
        print("update of a new client:", capture_error(update_item, connection))
    return bool(load.errors), f"5 to 10 s after migrate, {len(load.errors)} of {len(load.latencies)} updates failed: {load.errors[:1]}"


run_scenario(check_scenario)
