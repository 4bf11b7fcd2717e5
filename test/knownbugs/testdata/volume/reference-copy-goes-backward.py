#!/usr/bin/python3
"""After two reference rows exchange a unique value, a shard shows old versions of reference rows, and deleted ones.

Steps: split shipments with the reference tables carriers, whose unique code shipments refers to, and surcharges (3,000
rows of 1.5 kB), and wait until it is ready. On the source, commit in quick succession: 12 updates that each raise the version
of every surcharge, after the 8th an exchange of the codes of two carriers, and the delete of one surcharge. Meanwhile one
client reads surcharges on a shard. No fault is injected; any backlog of over one batch (2 MB) behind the exchange is
enough. The control gives the two carriers unused codes instead.

Expected: the version that the client reads never falls, and the deleted surcharge stays deleted.
Got: the version jumps ahead, falls back, and rises again. If the jump passed the delete, the row returns.
"""
import threading, time
from harness import run_scenario, wait_until

UPDATE_COUNT, ROUND_COUNT = 12, 4
READ_QUERY = "SELECT version, (SELECT min(id) FROM surcharges WHERE id > 1) FROM surcharges WHERE id = 1"


def check_reference_order(environment, is_control):
    environment.create_databases("""CREATE TABLE carriers (id int PRIMARY KEY, code int NOT NULL UNIQUE);
        INSERT INTO carriers VALUES (1, 1), (2, 2);
        CREATE TABLE surcharges (id int PRIMARY KEY, version int NOT NULL DEFAULT 0, terms text);
        INSERT INTO surcharges SELECT number, 0, repeat(md5(number::text), 47) FROM generate_series(1, 3000) number;
        CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, carrier_code int REFERENCES carriers (code) ON UPDATE CASCADE);
        INSERT INTO shipments (account_id, carrier_code) SELECT number % 10, 1 FROM generate_series(1, 100) number""")
    environment.create_cluster("--reference", "carriers", "--reference", "surcharges")
    environment.copy_tables()
    # Each state is (version of surcharge 1, lowest other surcharge id). Neither falls on the source.
    states, stop_event = [(0, 2)], threading.Event()

    def read_states():
        with environment.connect_to_shard(0) as connection:
            while not stop_event.wait(0.002):
                if (state := connection.execute(READ_QUERY).fetchone()) != states[-1]:
                    states.append(state)

    threading.Thread(target=read_states, daemon=True).start()
    for round_number in range(1, ROUND_COUNT + 1):
        new_codes = "10 - code" if is_control else "3 + code"
        environment.run_on_source(f"""DO $$ BEGIN
            FOR number IN 1..{UPDATE_COUNT} LOOP
                UPDATE surcharges SET version = version + 1; COMMIT;
                IF number = {UPDATE_COUNT - 4} THEN UPDATE carriers SET code = -code; UPDATE carriers SET code = {new_codes}; COMMIT; END IF;
            END LOOP;
            DELETE FROM surcharges WHERE id = {round_number + 1}; END $$""")
        environment.run_cli("wait", "--until", "caught-up", "--timeout", "30s")
        wait_until(lambda: states[-1] == (round_number * UPDATE_COUNT, round_number + 2), description="the final state")
        time.sleep(1)
    stop_event.set()
    steps = list(zip(states, states[1:]))
    older_versions = [(before[0], after[0]) for before, after in steps if after[0] < before[0]]
    returned_ids = [after[1] for before, after in steps if after[1] < before[1]]
    return bool(older_versions or returned_ids), f"versions that fell={older_versions}, deleted ids that returned={returned_ids}"


run_scenario(check_reference_order)
