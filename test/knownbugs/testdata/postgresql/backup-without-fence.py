#!/usr/bin/python3
"""A source restored from before the first cutover takes writes while no node runs. --control restores a backup from after it."""
import psycopg

from harness import Environment, run_scenario
from two_servers import create_backup, restore_backups, start_split, stop_nodes


def check_write(environment: Environment, is_control: bool) -> tuple[bool, str]:
    source, _ = start_split(environment)
    if is_control:
        environment.run_cli("cutover")
    create_backup(source)
    environment.run_cli("cutover")
    stop_nodes(environment)
    restore_backups(source)
    try:
        source.run_sql("source", "UPDATE loads SET label = 'new' WHERE account = 1")
    except psycopg.Error as error:
        return error.sqlstate not in ("TS001", "TS002"), f"sqlstate={error.sqlstate}"
    return True, "the source committed a write beside the shards"


run_scenario(check_write)
