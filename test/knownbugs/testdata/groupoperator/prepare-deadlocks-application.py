#!/usr/bin/python3
"""During the backfill of `prepare`, an update of a child locks its parent, and deadlocks transactions that never did before.
"""
import concurrent.futures, time
from harness import GROUP_DEFINITION, capture_error, is_error, run_scenario, run_statement, wait_until

UPDATE = "UPDATE items SET quantity = quantity + 1 WHERE id = 5000"


def check_scenario(environment, is_control):
    environment.create_databases(GROUP_DEFINITION + "INSERT INTO items (shipment_id) SELECT 1 FROM generate_series(1, 4900)")
    environment.create_cluster("--colocate", "items")
    preparation = environment.start_cli("prepare", "--rows-per-second", "20000" if is_control else "100")
    try:
        wait_until(lambda: environment.run_on_source("SELECT count(account_id) > 0 FROM items")[0][0], 30, "the backfill")
        if is_control:
            preparation.communicate(timeout=60)
        with concurrent.futures.ThreadPoolExecutor() as executor, environment.source_server.connect("source", "app") as connection:
            connection.execute("BEGIN; SELECT FROM shipments WHERE id = 1 FOR UPDATE")
            single_update = executor.submit(capture_error, environment.run_on_source, UPDATE)
            time.sleep(0.5)
            results = [capture_error(run_statement, connection, UPDATE)]
            connection.execute("COMMIT")
            results.append(single_update.result())
    finally:
        preparation.kill()
    return any(map(is_error, results)), f"results of the two updates={[str(result)[:40] for result in results]}, expected 1 and 1"


run_scenario(check_scenario)
