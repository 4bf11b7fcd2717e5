#!/usr/bin/python3
"""An idle session keeps its last statement's text and parameters in the proxy's memory, which so grows without a bound.

Steps: start the split. One after the other, 250 clients each send one statement with a parameter of 10 MB, such as an uploaded
document, and then stay idle, as the connections of an application's pool do.
Expected: the proxy stays within its `memory` of 2 GiB. Parameters "are streamed", and 10,000 idle clients take 417 MB.
Got: its resident memory passes 2 GiB, although only one statement runs at a time. No limit applies.
Control: each client then sends SELECT 1.
"""
import contextlib

from harness import BASE_DEFINITION, BugError, SetupError, run_case

CLIENT_COUNT, PARAMETER_BYTES, BUDGET_MIB = 250, 10_000_000, 2048


def read_resident_mib(process_id):
    with open(f"/proc/{process_id}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith("VmRSS"))


def run_test(split, is_control):
    split.start_split(BASE_DEFINITION)
    process_id = split.get_proxy_node()["pid"]
    with contextlib.ExitStack() as clients:
        for client_count in range(1, CLIENT_COUNT + 1):
            client = clients.enter_context(split.open_proxy_client())
            replies = client.run_extended("SELECT length($1::text) FROM accounts WHERE id = 1", ["x" * PARAMETER_BYTES])
            if ("D", str(PARAMETER_BYTES)) not in replies:
                raise SetupError(f"the statement failed: {replies}")
            if is_control:
                client.run_query("SELECT 1")
            resident_mib = read_resident_mib(process_id)
            if resident_mib > BUDGET_MIB:
                raise BugError(f"with {client_count} idle clients the proxy has {resident_mib} MiB, expected at most {BUDGET_MIB}")
        print(f"with {CLIENT_COUNT} idle clients the proxy has {resident_mib} MiB")


if __name__ == "__main__":
    run_case(run_test)
