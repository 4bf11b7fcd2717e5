#!/usr/bin/python3
"""After a partial cutover, an unrouted MERGE or INSERT ... SELECT succeeds on the source and skips a moved shard's row.

The stream to the total table is paused to fix the lag. --control lets it catch up, and each statement is then refused.
"""
import psycopg

from harness import BugError, Split, run_case

# Account 2 is in shard 0, and account 1 in shard 1, which has deleted id 5 and inserted id 1.
STATEMENTS = [
    """MERGE INTO loads USING (VALUES (2, 5), (1, 5)) input (account, id) ON (loads.account, loads.id) = (input.account, input.id)
       WHEN NOT MATCHED THEN INSERT VALUES (input.account, input.id, 'new')""",
    """INSERT INTO loads SELECT account, id, 'new' FROM (VALUES (2, 6), (1, 5)) input (account, id)
       WHERE NOT EXISTS (SELECT FROM loads WHERE (account, id) = (input.account, input.id))""",
    """INSERT INTO loads SELECT account, id, status FROM loads WHERE status = 'held'
       ON CONFLICT (account, id) DO UPDATE SET note = 'upserted'""",
    """UPDATE public.loads SET note = 'joined' FROM staging.loads
       WHERE staging.loads.account = 2 AND public.loads.status = staging.loads.status""",
]


def run_test(split: Split, is_control: bool) -> str:
    split.create_databases("""
        CREATE TABLE loads (account int, id int, status text, note text, PRIMARY KEY (account, id));
        INSERT INTO loads VALUES (2, 1, 'held'), (1, 5, 'old');
        CREATE SCHEMA staging; CREATE TABLE staging.loads AS SELECT 2 AS account, 'held' AS status""")
    split.start_cluster()
    split.copy_table()
    split.cut_over("--shards", "1")
    if not is_control:
        split.expect_cli("pause", "total")
    split.run_sql("shard_1", "DELETE FROM loads WHERE account = 1 AND id = 5; INSERT INTO loads VALUES (1, 1, 'held')")
    if is_control:
        split.expect_cli("wait", "--until", "caught-up", "--timeout", "30s")
    errors, codes = [], []
    for statement in STATEMENTS:
        try:
            errors.append(f"expected row_count=2, TS001 or TS004, got row_count={split.run_sql('source', statement)}: {statement}")
        except psycopg.Error as error:
            if error.sqlstate not in ("TS001", "TS004"):
                raise
            codes.append(error.sqlstate)
    if errors:
        raise BugError("\n".join(errors))
    return f"each statement was refused: {codes}"


run_case(run_test)
