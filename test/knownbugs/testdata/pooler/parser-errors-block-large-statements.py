#!/usr/bin/python3
"""One statement makes the proxy's parser run for minutes, uncancelably, and every other large statement waits for it.

Steps: client A sends a statement of 2 MB with 300,000 chained ISNULL tests, and disconnects. Client B then sends an
ordinary statement of 300 kB. No split is needed.
Expected: B's result within 20 s. The server refuses A's statement within a second.
Got: no reply. The proxy uses one core for minutes after A has left. A cancel request for A hangs too.
Control: A's statement is a chain of as many additions.
"""
import os
import signal
import time

from harness import BASE_DEFINITION, BugError, encode_query, run_case

TERM_COUNT, TIMEOUT_SECONDS = 300_000, 20


def run_test(split, is_control):
    split.start_cluster(BASE_DEFINITION)
    with split.open_proxy_client() as client_a:
        client_a.socket.sendall(encode_query("SELECT id" + (" + 1" if is_control else " ISNULL") * TERM_COUNT + " FROM notes"))
        time.sleep(2)
    with split.open_proxy_client() as client_b:
        client_b.socket.settimeout(TIMEOUT_SECONDS)
        try:
            print(client_b.run_query(f"INSERT INTO notes (body) VALUES ('{'x' * 300_000}')"))
        except TimeoutError:
            os.kill(split.get_proxy_node()["pid"], signal.SIGKILL)  # It would not exit at SIGTERM.
            raise BugError(f"client B got no reply within {TIMEOUT_SECONDS} s") from None


if __name__ == "__main__":
    run_case(run_test)
