# The documented type change corrupted reads

- **Found by:** a model that tested access to the rows.
- **Symptom:** After a type change in every table and `resume_stream()`, running processes returned other values.
- **Cause:** Each process cached the table's column types and the message prefix until a statement failed.
- **Fix:** See [altered-type-read-as-old-type](altered-type-read-as-old-type.md).
- **Test:** `TestOtherProcessesFollowAnAcceptedTypeChange`.
