#!/usr/bin/python3
"""After an upgrade from PostgreSQL 16 to 18, a table with a stored generated column refuses updates, and its stream cannot resume.
"""
import time
from harness import capture_error, is_error, run_scenario
from versions import upgrade_server, use_versions


def check_scenario(environment, is_control):
    use_versions(environment, source=16, shards=16)
    clause = "" if is_control else "GENERATED ALWAYS AS (weight * 1000) STORED"
    environment.create_databases(f"""
        CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, weight int NOT NULL DEFAULT 1, grams int {clause});
        INSERT INTO shipments (account_id) SELECT 1 + number % 10 FROM generate_series(1, 100) number""")
    environment.create_cluster()
    environment.copy_tables()
    environment.stop_nodes()
    upgrade_server(environment.source_server, 18)
    update_result = capture_error(environment.run_on_source, "UPDATE shipments SET weight = 2 WHERE account_id = 2")
    print("UPDATE after pg_upgrade:", update_result)
    # The server has a new identity, and a split of a few seconds may not have recorded its address yet.
    environment.run_on_source(f"SELECT {environment.metadata_schema}.replace_database()", user="postgres")
    environment.start_nodes()
    time.sleep(10)
    print("problems:", environment.list_problems())
    print("resume_stream():", capture_error(environment.run_on_source, f"SELECT {environment.metadata_schema}.resume_stream()", user="postgres"))
    wait_code = environment.run_cli("wait", "--until", "caught-up", "--timeout", "30s", check=False).returncode
    check_code = environment.run_cli("check", check=False).returncode
    return is_error(update_result) or wait_code != 0, f"UPDATE={str(update_result)[:70]}, exit code of wait={wait_code}, of check={check_code}"


run_scenario(check_scenario)
