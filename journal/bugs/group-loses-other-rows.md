# A cascade undid another write of its group

- **Found by:** a model that tested the clients.
- **Symptom:** Only the name of the find survived. Reproduced as: one write moves a row to another parent, a second
  deletes the old parent, and both succeed, but the row is gone.
- **Cause:** A group evaluated all requests first, and ran its deletes before its updates.
- **Fix:** With triggers or cascades, the group compares the server's count of changed rows with its own. If they
  differ, each request runs alone.
- **Test:** `TestCascadeDoesNotUndoAnotherWriteOfItsGroup`.
- **Cost:** A third round trip for such tables, and no grouping where triggers change other rows of the table.
