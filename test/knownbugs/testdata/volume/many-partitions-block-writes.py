#!/usr/bin/python3
"""With 1,100 partitions, the first cutover blocks all writes for over 2 s, and reports a stall of about 0.2 s.

Steps: create a table with 1,100 partitions (three years of days) and 10,000 rows. Run `start` and `cutover`, while one
client reads and one inserts through the proxy. No fault is injected, and the servers are otherwise idle. The control has
36 partitions.

Expected: `start` blocks a statement for at most 200 ms, and `cutover` a write for at most 2 s.
Got: `start` blocks reads and writes for over 1 s, and `cutover` blocks writes for about 4 s. Both times grow with the
square of the partition count. "The longest write stall" in the output of `cutover` leaves that time out.
"""
import threading, time
from harness import run_scenario

MAX_CUTOVER_STALL_SECONDS = 2


def measure_stalls(environment, is_control):
    partition_count = 36 if is_control else 1100
    environment.create_databases(f"""
        CREATE TABLE shipments (id bigserial, account_id bigint NOT NULL, day int NOT NULL, note text, PRIMARY KEY (id, day))
            PARTITION BY RANGE (day);
        DO $$ BEGIN FOR day IN 1..{partition_count} LOOP
            EXECUTE format('CREATE TABLE shipments_%s PARTITION OF shipments FOR VALUES FROM (%1$s) TO (%s)', day, day + 1);
        END LOOP; END $$;
        INSERT INTO shipments (account_id, day) SELECT number % 10, 1 + number % {partition_count} FROM generate_series(1, 10000) number""")
    environment.create_cluster()
    stalls, stop_event = {}, threading.Event()

    def repeat_statement(statement):
        with environment.connect_to_proxy() as connection:
            while not stop_event.wait(0.05):
                start_time = time.monotonic()
                connection.execute(statement)
                stalls[statement[:6]] = round(max(stalls.get(statement[:6], 0), time.monotonic() - start_time), 2)

    for statement in "SELECT FROM shipments WHERE account_id = 1 AND id = 1 AND day = 2", "INSERT INTO shipments (account_id, day) VALUES (1, 2)":
        threading.Thread(target=repeat_statement, args=(statement,), daemon=True).start()
    environment.run_cli("start", timeout=160)
    environment.run_cli("wait", "--until", "ready", "--timeout", "40s")
    start_stalls = dict(stalls)
    stalls.clear()
    output = environment.run_cli("cutover", check=False).stdout.strip()
    time.sleep(1)
    stop_event.set()
    return stalls["INSERT"] > MAX_CUTOVER_STALL_SECONDS, (
        f"partition_count={partition_count}, longest waits in seconds: start={start_stalls}, cutover={stalls}; cutover printed {output!r}")


run_scenario(measure_stalls)
