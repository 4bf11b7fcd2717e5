#!/usr/bin/python3
"""`abort` after a rollback fails the proxy's concurrent writes with the internal error XX000.
"""
import time
from harness import GROUP_DEFINITION, Load, insert_shipment_with_item, run_scenario


def check_scenario(environment, is_control):
    environment.create_databases(GROUP_DEFINITION)
    environment.create_cluster("--colocate", "items")
    environment.run_cli("prepare")
    for round_number in range(1, 6):
        with Load(environment.connect_to_proxy, insert_shipment_with_item) as load:
            environment.copy_tables()
            environment.cut_over()
            environment.run_cli("rollback")
            time.sleep(1)
            if not is_control:
                environment.run_cli("abort")
                time.sleep(1)
        if is_control:
            environment.run_cli("abort")
        if load.errors:
            return True, f"round {round_number}: {len(load.errors)} transactions failed, as with {load.errors[0]}"
    return False, "no transaction failed in 5 rounds"


run_scenario(check_scenario)
