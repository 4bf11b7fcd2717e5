# A trigger did not find its sequence on a shard

- **Found by:** a model that tested the clients.
- **Symptom:** A trigger called `nextval` on a column's sequence in another schema, and every insert failed after the
  cutover.
- **Cause:** A shard has the sequence in the table's schema, and the trigger's use counted as satisfied.
- **Fix:** `check` reports that use, and the cutover is refused. An application's own call under the old
  name still fails, as for any relation that the shards lack.
- **Test:** `TestTriggerThatNamesASequenceOfAnotherSchemaBlocksCutover`.
- **Cost:** The sequence has to move to the table's schema first.
