#!/usr/bin/python3
"""After a cutover, a routed INSERT that gives the shard key from nextval() is stored under another key than it gave.

Steps: split `ship` with `accounts`, whose serial id is the shard key, and cut over. In transactions of the Python router,
create 20 accounts with the usual statement for a column that derives from the new id:
    INSERT INTO accounts (id, slug) SELECT id, 'account-' || id FROM nextval('accounts_id_seq') id
--control leaves out the cutover.

Expected: each stored row has slug = 'account-' || id, or the statement gets TS001 and stores nothing.
Got: all commit, and about half have a slug that names another id. A column with DEFAULT currval(...) is wrong the same way,
also through the proxy.
"""
import os
import sys

import psycopg

from harness import run_check

ACCOUNT_COUNT = 20


def check(cluster, is_control):
    sys.dont_write_bytecode = True
    sys.path.insert(0, os.path.join(os.environ["CHECKOUT"], "examples", "python"))
    from router import Router, Table

    cluster.start_postgresql()
    cluster.run_sql("""CREATE TABLE accounts (id bigserial PRIMARY KEY, slug text);
        CREATE TABLE ship (id bigint, account bigint REFERENCES accounts, PRIMARY KEY (id, account))""")
    cluster.start_nodes_on_postgresql("ship", "account", "--colocate", "accounts:id")
    cluster.start_split()
    if not is_control:
        cluster.run_handoff("cutover")
    tables = [Table(lambda database=database: cluster.connect(database)) for database in ("source", "shard_0", "shard_1")]
    router = Router("ship", tables[0], tables[1:])
    statement = "INSERT INTO accounts (id, slug) SELECT id, 'account-' || id FROM nextval('accounts_id_seq') id"
    for _ in range(ACCOUNT_COUNT):
        try:
            router.run_transaction(1, lambda connection: connection.execute(statement))
        except psycopg.Error as error:
            if error.sqlstate != "TS001":
                raise
    cluster.require_cli("wait", "--until", "caught-up")
    rows = cluster.run_sql("SELECT id, slug FROM accounts")
    wrong_rows = [(account, slug) for account, slug in rows if slug != f"account-{account}"]
    return bool(wrong_rows), f"{len(wrong_rows)} of {len(rows)} committed rows have another id than the statement gave: {wrong_rows[:2]}"


run_check(check)
