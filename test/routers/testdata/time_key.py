"""Usage: time_key.py SHARD_URL..., after the cutover of a table whose shard key is a date, in the time zone UTC."""

import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[3] / "examples" / "python"))
from router import Router, Table

router = Router("days", None, [Table(lambda url=url: psycopg.connect(url)) for url in sys.argv[1:]])
for day in range(1, 13):
    # In UTC this is the start of the next day.
    key = datetime(2024, 6, day, 22, tzinfo=timezone(timedelta(hours=-2)))
    for statement in ["INSERT INTO days (day) VALUES (%s)", "DELETE FROM days WHERE day = %s"]:
        row_count = router.run_transaction(key, lambda connection: connection.execute(statement, [key]).rowcount)
        assert row_count == 1, f"{statement} changed {row_count} rows for {key}"
