#!/usr/bin/python3
"""Plain SQL reads an older row from a sink whose server has lost commits. --control loses none."""
from harness import Environment, compute_shard, run_scenario
from two_servers import create_backup, restore_backups, start_split, stop_nodes


def check_reads(environment: Environment, is_control: bool) -> tuple[bool, str]:
    source, shards = start_split(environment)

    def read_label() -> str:
        return shards.run_sql(f"shard_{compute_shard(1, 2)}", "SELECT label FROM loads WHERE account = 1")[0][0]

    if not is_control:
        create_backup(shards)
    source.run_sql("source", "UPDATE loads SET label = 'new' WHERE account = 1")
    environment.run_cli("wait", "--until", "caught-up")
    first_label = read_label()
    if is_control:
        create_backup(shards)
    stop_nodes(environment)
    restore_backups(shards)
    second_label = read_label()
    return second_label != first_label, f"read {first_label!r}, and then {second_label!r}"


run_scenario(check_reads)
