# The index returned null for a column that it did not hold

- **Found by:** a model that tested the operator's commands.
- **Symptom:** Around a `migrate` of search modes, hits and reads showed null for a column with a value. A Go client
  from before the migration did so for good.
- **Cause:** The caller chose the columns by its own schema, and a partition changes layout at another moment.
- **Fix:** A read or search names the columns that it expects, and the partition names those that it lacks. They are
  left out of the row.
- **Rejected:** "Not ready" on a mismatch, which would fail every search of an older client.
- **Test:** `TestIndexDoesNotShowNullForAColumnThatItLacks`, `TestReadsNameTheExpectedColumnsThatTheIndexLacks`.
- **Cost:** About 30 bytes for each request. It needs cluster version 3.
