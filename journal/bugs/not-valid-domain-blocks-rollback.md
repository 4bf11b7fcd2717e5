# An old value that violates a NOT VALID domain stopped the stream

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** An update of another column succeeded on the shard, and failed in the total table with 23514.
- **Cause:** The sink converted every column to its domain again.
- **Fix:** A table with such a domain gets its rows in the base types, and the sink keeps a stored value that is
  unchanged. A binding is stale once such a constraint is added.
- **Second fix:** The stream still stopped if the sink had to insert such a row, as after a change of its key, or if the
  value was within an array or a composite. The sink now repeats that transaction with the constraint replaced, and restores
  it before the commit. No other transaction sees the replacement, and it locks no table.
- **Left:** That needs the privileges of the domain's owner, and the retry of a held row does not do it.
- **Test:** `TestUpdateOfARowThatViolatesAnUnvalidatedDomainIsReplicated`,
  `TestNewKeyOfARowThatViolatesAnUnvalidatedDomainIsReplicated`.
- **Cost:** Such a table's rows are sent as text.
