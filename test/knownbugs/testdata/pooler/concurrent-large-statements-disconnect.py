#!/usr/bin/python3
"""A statement far below the limit of 64 MiB ends its session while other large statements wait for a connection.

Steps: with pool_size 2, two transactions hold the connections for 5 s. Meanwhile 40 clients each send one statement of 10 MB.
No split is needed.
Expected: each statement waits, and succeeds.
Got: about 14 sessions end, with FATAL 53200, "the proxy has no memory left", or with a reset connection.
Control: 20 clients.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_DEFINITION, BugError, run_case

STATEMENT = f"SELECT length('{'x' * 10_000_000}')"


def run_test(split, is_control):
    def run_client(_):
        try:
            with split.open_proxy_client() as client:
                return client.run_query(STATEMENT)[-2:]
        except ConnectionError as error:
            return repr(error)

    split.start_cluster(BASE_DEFINITION, proxy_limits={"pool_size": 2})
    client_count = 20 if is_control else 40
    with split.open_proxy_client() as first, split.open_proxy_client() as second, ThreadPoolExecutor(client_count) as executor:
        for holder in (first, second):
            holder.run_query("BEGIN; SELECT * FROM notes")
        results = executor.map(run_client, range(client_count))
        time.sleep(5)
        for holder in (first, second):
            holder.run_query("COMMIT")
        failures = [result for result in results if result != [("C", "SELECT 1"), ("Z", "I")]]
    if failures:
        raise BugError(f"{len(failures)} of {client_count} sessions ended: {failures[0]}")


if __name__ == "__main__":
    run_case(run_test)
