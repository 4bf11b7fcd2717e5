# An old value that violates a NOT VALID domain stopped the stream

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** An update of another column succeeded on the shard, and failed in the total table with 23514.
- **Cause:** The sink converted every column to its domain again.
- **Fix:** A table with such a domain gets its rows in the base types, and the sink keeps a stored value that is
  unchanged. A binding is stale once such a constraint is added.
- **Left:** The stream still waits for a correction if the sink has to insert such a row, as after a change of its key,
  or if the value is within an array or a composite. No statement can store it there.
- **Test:** `TestUpdateOfARowThatViolatesAnUnvalidatedDomainIsReplicated`.
- **Cost:** Such a table's rows are sent as text.
