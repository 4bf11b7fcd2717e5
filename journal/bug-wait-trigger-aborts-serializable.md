# The wait trigger causes serialization failures

- **Found by:** a model that reviewed the fixes of the row API.
- **Symptom:** After a partial cutover, 20 of 20 interleaved pairs of `SERIALIZABLE` transactions that only inserted
  distinct rows got 40001.
- **Cause:** By reading, the lookup of [deleted-row-blocks-insert](bug-deleted-row-blocks-insert.md) takes predicate locks.
- **Verdict:** open, with no time for an attempt. That fix stays, because this error can be retried and that bug lost rows.
