#!/usr/bin/python3
"""A cutover that is refused because of a foreign key leaves its rules on the source, so the application's writes fail.
"""
from harness import GROUP_DEFINITION, SetupError, capture_error, is_error, run_scenario

INSERT = "INSERT INTO shipments (account_id, return_of) VALUES (5, 1)"


def check_scenario(environment, is_control):
    environment.create_databases(GROUP_DEFINITION + "ALTER TABLE shipments ADD return_of bigint REFERENCES shipments")
    environment.create_cluster("--colocate", "items")
    environment.run_cli("prepare")
    environment.copy_tables()
    environment.run_on_source(INSERT)
    cutover = environment.run_cli("cutover", *(["--dry-run"] if is_control else []), check=False)
    if "joins rows with different shard keys" not in cutover.stdout:
        raise SetupError(f"cutover was not refused for the foreign key: {cutover.stdout}")
    result = capture_error(environment.run_on_source, INSERT)
    return is_error(result), f"insert after the refused cutover={str(result)[:130]}; problems in status={environment.list_problems()}"


run_scenario(check_scenario)
