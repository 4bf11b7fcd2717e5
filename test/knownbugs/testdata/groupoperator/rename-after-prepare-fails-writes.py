#!/usr/bin/python3
"""After `prepare` and `abort`, renaming a foreign key's column or its parent table fails every write of the child.
"""
from harness import GROUP_DEFINITION, capture_error, is_error, run_scenario


def check_scenario(environment, is_control):
    environment.create_databases(GROUP_DEFINITION)
    environment.create_cluster("--colocate", "items")
    if not is_control:
        environment.run_cli("prepare")
        environment.copy_tables()
        print(environment.run_cli("abort").stdout.strip())
    environment.run_on_proxy("ALTER TABLE items RENAME shipment_id TO load_id")
    exit_codes = {command: environment.run_cli(command, check=False).returncode for command in ("prepare", "check")}
    results = [capture_error(environment.run_on_proxy, statement)
               for statement in ("INSERT INTO items (load_id) VALUES (1)", "UPDATE items SET quantity = 2 WHERE id = 1")]
    return any(map(is_error, results)), f"exit_codes={exit_codes}; INSERT and UPDATE={[str(result)[:60] for result in results]}"


run_scenario(check_scenario)
