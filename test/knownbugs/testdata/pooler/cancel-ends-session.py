#!/usr/bin/python3
"""A cancel request ends the whole session if it arrives while the proxy resets the connection for the statement.

Steps: 2 clients share 1 server connection. Each has 200 settings of 4 kB, which lengthen the reset; with 20 short ones about 1
cancel in 5,000 hits it. In turn, each sends SELECT pg_sleep(0.002) and a cancel request, for up to 30 s. No split is needed.
Expected: each statement succeeds or gets ERROR 57014, and the session continues.
Got: FATAL 57014, "the proxy cannot restore the session's settings", and the connection is closed.
Control: the clients run against the unsplit database.
"""
import itertools
import random
import time

from harness import BASE_DEFINITION, BugError, encode_query, run_case

SETTING_COUNT, DURATION_SECONDS = 200, 30


def run_test(split, is_control):
    split.start_cluster(BASE_DEFINITION, proxy_limits={"pool_size": 1})
    open_client = split.open_reference_client if is_control else split.open_proxy_client
    deadline = time.time() + DURATION_SECONDS
    with open_client() as first, open_client() as second:
        for client in (first, second):
            value = random.randbytes(2000).hex()
            client.run_query("; ".join(f"SET app.setting_{index} = '{value}'" for index in range(SETTING_COUNT)))
        for cancel_count, client in enumerate(itertools.cycle((first, second)), start=1):
            client.socket.sendall(encode_query("SELECT pg_sleep(0.002)"))
            time.sleep(random.random() * 0.0005)
            client.send_cancel()
            replies = client.read_until("Z")
            if replies[-1][0] == "EOF":
                raise BugError(f"the session ended at cancel request {cancel_count}: {replies}")
            if time.time() > deadline:
                return


if __name__ == "__main__":
    run_case(run_test)
