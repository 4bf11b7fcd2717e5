# A column was read as its old type

- **Found by:** a model that tested access to the rows.
- **Symptom:** After `ALTER COLUMN TYPE`, reads decoded the new values as the old type.
- **Cause:** Each process cached the table's column types and the message prefix until a statement failed.
- **Fix:** A binding has a fingerprint of the installation and the columns. It is compared with the database before each
  use, and again under the table's lock where rows are converted.
- **Test:** `TestReadsRefuseAColumnOfAnotherType`.
- **Cost:** One catalog query per use. The row API adds it to a round trip that it makes anyway.
