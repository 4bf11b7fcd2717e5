#!/usr/bin/python3
"""The holder of a session advisory lock deadlocks with its waiters over a shard's pool, undetected until wait_timeout.

Steps: pool_size 3 and wait_timeout 10s; cutover. A job takes pg_advisory_lock(1). Three workers each BEGIN, update a different
account of one shard, and wait in pg_advisory_xact_lock(1). The job updates a fourth account of that shard, and unlocks.
Expected: the job's update succeeds at once, as on one server, or one session gets 40P01 after about a second.
Got: the shard serves no client for the whole wait_timeout (1 minute by default), and the job gets 53300.
Control: no cutover.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_DEFINITION, BugError, compute_shard, require_success, run_case, run_statement

POOL_SIZE = 3


def run_test(split, is_control):
    def run_worker(account):
        with split.connect_to_proxy() as worker:
            for statement in ("BEGIN", f"UPDATE accounts SET balance = 1 WHERE id = {account}",
                              "SELECT pg_advisory_xact_lock(1)", "COMMIT"):
                run_statement(worker, statement)

    split.start_split(BASE_DEFINITION, proxy_limits={"pool_size": POOL_SIZE, "wait_timeout": "10s"})
    if not is_control:
        split.cut_over()
    job_account, *worker_accounts = [account for account in range(1, 21) if compute_shard(account) == 0][:POOL_SIZE + 1]
    with ThreadPoolExecutor(POOL_SIZE) as executor, split.connect_to_proxy() as job:
        require_success(job, "SELECT pg_advisory_lock(1)")
        executor.map(run_worker, worker_accounts)
        time.sleep(1)
        start_time = time.time()
        result = run_statement(job, f"UPDATE accounts SET balance = 1 WHERE id = {job_account}")
        elapsed_seconds = time.time() - start_time
    if elapsed_seconds > 5:
        raise BugError(f"the lock holder's update took {elapsed_seconds:.1f} s, and got {result}")


if __name__ == "__main__":
    run_case(run_test)
