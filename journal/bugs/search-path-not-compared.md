# The shards lacked the source's settings

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** `citext` was in a schema that only the source's `search_path` had. After the cutover, updates and deletes
  compared it as `text` and matched no row.
- **Cause:** Five settings were compared, as tablesplit's pooled sessions saw them, and only for a warning.
- **Fix:** `compareRoleSettings` resolves `pg_db_role_setting` for the database and each writer, and refuses the
  cutover. The settings are not copied, because a shard's database may have other users.
- **Failed attempt:** Reading the server's values in a pooled session. It keeps those of its start, so the refusal
  outlasted `ALTER DATABASE ... RESET`.
- **Test:** `TestCutoverNeedsTheSettingsOfTheDatabaseAndOfItsWriters`.
- **Cost:** One short connection per comparison. A differing `TimeZone` or `DateStyle` is a refusal instead of a
  warning.
- **Review:** A model that reviewed the fix found a custom parameter's secret in the refusal, and refusals for another
  spelling of one value. Custom values are now left out, and the server gives the others their canonical spelling.
