#!/usr/bin/python3
"""During a canary, a write that only has to wait for a stalled stream gets the proxy's final refusal TS005.

Steps: shipments has a relaxed unique column dock, and only shard 0 is cut over. The stream to the total table stalls, here by
`tablesplit pause total`; under load it was an outage of the shards' synchronous standby. A client deletes a row of shard 0,
and then inserts a row of shard 1 with the same dock, once on a direct connection and once through the proxy. The control has
no pause.

Expected: the insert waits, or "fails with TS002 if the stream stalls for 5 s ... Retry" (docs/postgresql-tables.md), as it
does on the direct connection.
Got: the proxy returns TS005, which docs/proxy.md reserves for statements that can never run. The same insert succeeds once
the stream has resumed.
"""
import psycopg
from harness import SetupError, find_key, run_scenario

MOVED, UNMOVED = find_key(0, 2), find_key(1, 2)
DEFINITION = f"""
CREATE TABLE shipments(id bigint, account_id bigint, dock int UNIQUE, PRIMARY KEY (id, account_id));
INSERT INTO shipments VALUES (1, {MOVED}, 7), (2, {MOVED}, 8)"""


def run(environment, is_control):
    source, _ = environment.create_split(DEFINITION)
    environment.run_cli("cutover", "--shards", "0", "--relax-constraints")
    [(metadata,)] = source.run_sql(r"SELECT nspname FROM pg_namespace WHERE nspname LIKE 'tablesplit\_shipments%'")
    if not is_control:
        environment.run_cli("pause", "total")
    proxy = environment.connect_proxy()
    proxy.execute("DELETE FROM shipments WHERE account_id = %s", [MOVED])

    def insert_row(connection, dock):
        try:
            with connection.transaction():
                if connection is not proxy:
                    connection.execute(f"SELECT {metadata}.check_key('{UNMOVED}')")
                connection.execute("INSERT INTO shipments VALUES (%s, %s, %s)", [dock, UNMOVED, dock])
            return "saved"
        except psycopg.Error as error:
            return error.sqlstate

    direct_result, proxy_result = insert_row(source.connect(), 7), insert_row(proxy, 8)
    environment.run_cli("resume", "total")
    if proxy_result != "saved" and (repeated_result := insert_row(proxy, 8)) != "saved":
        raise SetupError(f"repeated_result={repeated_result}")
    return proxy_result not in ("saved", "TS002"), f"direct connection: {direct_result}; proxy: {proxy_result}"


run_scenario(run)
