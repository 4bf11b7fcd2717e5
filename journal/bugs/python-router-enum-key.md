# The Python router hashed the name of an enum member

- **Found by:** a model that tested the routers.
- **Symptom:** A `(str, Enum)` member as the shard key was routed by `Account.FIRST`, and not by its value.
- **Cause:** `str(shard_key)` returns the name.
- **Fix:** `_format_shard_key` takes the text of the underlying `str` or `int`, and raises `TypeError` for other types
  than those, `UUID` and `Decimal`.
- **Test:** `TestRoutersReportRollbacksAndLeaveASilentSource`, case `test_key_is_its_sql_value`.
- **Cost:** A plain `Enum`, whose value in SQL depends on the adapter, is refused: pass its name or value.

The script that first showed it was lost, so only the test was run.
