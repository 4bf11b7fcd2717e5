#!/usr/bin/python3
"""A reference table within the 256 MiB limit is never copied, and the splitter takes several times its `memory`.

Steps: create a reference table of 5,000,000 rows of three integers (211 MiB), and a main table of 1,000 rows. `check`
passes, and estimates about 1 s. Run `start` with 2 shards. No fault is injected. The control has a reference table of
the same size in 200,000 wider rows.

Expected: the split becomes ready, and the splitter stays near `memory`.
Got: no shard ever joins the stream. Each attempt ends with "terminating connection due to idle-in-transaction timeout"
or "context deadline exceeded", and is repeated without end. The splitter's peak resident memory is 2 to 4 times
`memory`, and grows with the shard count.
"""
from harness import run_scenario

TIMEOUT_SECONDS = 170


def check_reference_table_is_copied(environment, is_control):
    row_count, note = (200_000, "repeat(md5(number::text), 31)") if is_control else (5_000_000, "NULL")
    environment.create_databases(f"""CREATE TABLE rates (id int PRIMARY KEY, zone int NOT NULL, price int NOT NULL, note text);
        INSERT INTO rates SELECT number, number % 100, number % 977, {note} FROM generate_series(1, {row_count}) number;
        CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id bigint NOT NULL, rate_id int REFERENCES rates);
        INSERT INTO shipments (account_id, rate_id) SELECT number % 10, number FROM generate_series(1, 1000) number""")
    table_mebibytes = environment.run_on_source("SELECT pg_table_size('rates') >> 20")[0][0]
    environment.create_cluster("--reference", "rates")
    environment.run_cli("check")
    environment.run_cli("start")
    result = environment.run_cli("wait", "--until", "ready", "--timeout", f"{TIMEOUT_SECONDS}s", check=False, timeout=TIMEOUT_SECONDS + 10)
    with open(environment.shard_server.data_directory + ".log") as file:
        timeout_count = file.read().count("idle-in-transaction timeout")
    copied_counts = [environment.run_on_shard(shard, "SELECT count(*) FROM rates")[0][0] for shard in range(2)]
    details = (f"table_mebibytes={table_mebibytes}, copied_counts={copied_counts}, idle_timeout_count={timeout_count}, "
               f"peak_mebibytes={max(environment.read_peak_memory().values())}, problems={environment.list_problems()[:1]}")
    if result.returncode == 0:
        return False, f"the split is ready: {details}"
    if timeout_count == 0:
        raise RuntimeError(f"the split is not ready for another reason: {details}")
    return True, f"the split is not ready after {TIMEOUT_SECONDS} s: {details}"


run_scenario(check_reference_table_is_copied)
