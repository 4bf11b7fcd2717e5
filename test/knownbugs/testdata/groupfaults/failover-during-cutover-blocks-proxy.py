#!/usr/bin/python3
"""After a synchronous failover during a cutover, a proxy refuses every statement on the table.

Steps: one server has the source and the shards, and a synchronous standby that is 20 ms away. During `cutover --shards 0`
the link to the standby is cut, just after the shard has applied the fence. A client keeps reading through the proxy. After
the command has failed, the primary is stopped and the standby promoted. No acknowledged commit is lost. The script waits
until the split has caught up, and then writes a row of each shard through the proxy, through the row API, and through a
proxy that had no client. The control cuts the link after the cutover has completed.

Expected: the writes succeed within seconds ("A handoff in progress is aborted", docs/postgresql-runbook.md).
Got: `status` reports no problem, and the row API and the other proxy work. The first proxy holds every statement on the
table, of any shard, for wait_timeout and then returns TS002. By the code, only its restart or a later handoff ends that.
"""
import copy, threading, time
import psycopg
from harness import SetupError, SynchronousPair, find_key, run_scenario, wait_until

ACCOUNTS = [find_key(0, 2), find_key(1, 2)]
DEFINITION = f"""
CREATE TABLE shipments(id bigint, account_id bigint, counter bigint NOT NULL DEFAULT 0, PRIMARY KEY (id, account_id));
INSERT INTO shipments SELECT 1, unnest(ARRAY{ACCOUNTS})"""


def run(environment, is_control):
    source = SynchronousPair(environment, "source", 0.02)
    source.primary.run_sql(DEFINITION)
    source.primary.run_sql("CREATE DATABASE shards")
    shards = copy.copy(source.primary)
    shards.database = "shards"
    environment.start_cluster(source.url, source.url.replace("/source", "/shards"), "--proxies", "2")
    environment.copy_tables()
    tables = [name for (name,) in shards.run_sql("SELECT oid::regclass::text FROM pg_class WHERE relname = 'ownership'")]

    def cut_link_at_fence():
        with shards.connect() as connection:
            while not connection.execute(" UNION ".join(f"SELECT 1 FROM {table} WHERE fence <> 0" for table in tables)).fetchall():
                pass
        source.link.cut()

    def update_row(proxy_index, account):
        try:
            with environment.connect_proxy(proxy_index) as connection:
                return f"{connection.execute('UPDATE shipments SET counter = counter + 1 WHERE account_id = %s', [account]).rowcount} row"
        except psycopg.Error as error:
            return f"{error.sqlstate} {str(error).splitlines()[0]}"

    environment.start_client(environment.connect_proxy, lambda connection: connection.execute(
        "SELECT counter FROM shipments WHERE account_id = %s", [ACCOUNTS[1]]), 0.05)
    if not is_control:
        threading.Thread(target=cut_link_at_fence, daemon=True).start()
    print(environment.run_cli("cutover", "--shards", "0", check=is_control).stdout.strip()[:300])
    source.link.cut()
    time.sleep(2)
    source.fail_over()
    environment.run_cli("wait", "--until", "caught-up", "--timeout", "60s")
    wait_until(lambda: not environment.read_status()["problems"], 30, "a status without problems")
    api_statuses = [environment.send_request("PATCH", f"/v1/rows/1/{account}", {"counter": 5})[0] for account in ACCOUNTS]
    if api_statuses != [200, 200]:
        raise SetupError(f"api_statuses={api_statuses}")
    results, start_time = {}, time.monotonic()
    threads = [threading.Thread(target=lambda key=(proxy, shard): results.update({key: update_row(key[0], ACCOUNTS[key[1]])}))
               for proxy in (0, 1) for shard in (0, 1)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    sides = [(shard["write_side"], shard["epoch"]) for shard in environment.read_status()["shards"]]
    return set(results.values()) != {"1 row"}, (f"write sides {sides}; row API {api_statuses}; after {time.monotonic() - start_time:.0f} s: " +
        "; ".join(f"proxy {proxy}, shard {shard}: {result}" for (proxy, shard), result in sorted(results.items())))


run_scenario(run)
