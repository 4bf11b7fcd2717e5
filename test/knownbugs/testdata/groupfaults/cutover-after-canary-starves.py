#!/usr/bin/python3
"""After a canary, transactions of 0.25 s make the cutover fail every time, and it holds writes for over 2 s. Plain use.

Steps: 32 shards. For each shard one client of the proxy repeats BEGIN, an UPDATE of a row of its own, a pause of 0.2 to
0.25 s, and COMMIT. As in the runbook, `cutover --shards 0` runs first, and then `cutover`, here up to 3 times. The control
rolls the canary back first, so that one command moves all shards.

Expected: the cutover succeeds, as it does in the control, and holds no write for over 2 s. "A handoff waits up to 0.6 s"
for the open transactions (docs/postgresql-applications.md), and none lasts even half of that.
Got: each command fails without moving a shard, and its attempts hold writes for 2.6 s and more.
"""
import random, time
from harness import SetupError, find_key, run_scenario

SHARD_COUNT = 32
ACCOUNTS = [find_key(shard, SHARD_COUNT) for shard in range(SHARD_COUNT)]
DEFINITION = f"""
CREATE TABLE shipments(id bigint, account_id bigint, counter bigint NOT NULL DEFAULT 0, PRIMARY KEY (id, account_id));
INSERT INTO shipments SELECT 1, unnest(ARRAY{ACCOUNTS})"""


def run(environment, is_control):
    environment.create_split(DEFINITION, shard_count=SHARD_COUNT)
    # The installation of the fence is no part of the comparison.
    environment.run_cli("cutover", "--shards", "0")
    if is_control:
        environment.run_cli("rollback")
    durations, latencies = [], []

    def update_row(connection, account):
        with connection.transaction():
            request_time = time.monotonic()
            connection.execute("UPDATE shipments SET counter = counter + 1 WHERE account_id = %s", [account])
            start_time = time.monotonic()
            latencies.append(start_time - request_time)
            time.sleep(random.uniform(0.2, 0.25))
        durations.append(time.monotonic() - start_time)

    errors = [environment.start_client(environment.connect_proxy, lambda connection, account=account: update_row(connection, account))
              for account in ACCOUNTS]
    time.sleep(2)
    for command_count in range(1, 4):
        if (cutover := environment.run_cli("cutover", check=False)).returncode == 0:
            break
    environment.stop_clients()
    if any(errors) or cutover.returncode and max(durations) > 0.6:
        raise SetupError(f"errors={errors}, max_duration={max(durations):.2f}, output={cutover.stdout}")
    return cutover.returncode != 0 or max(latencies) > 2, (
        f"{command_count} commands; the longest of {len(durations)} transactions held its locks for {max(durations):.2f} s; "
        f"{sum(latency > 2 for latency in latencies)} writes waited over 2 s, the longest {max(latencies):.2f} s; {cutover.stdout.strip()[:260]}")


run_scenario(run)
