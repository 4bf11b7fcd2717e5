# A router with a child table's name reads the source for good

- **Found by:** a model that tested the clients.
- **Symptom:** After a cutover, `new Router("stop", ...)` returned a deleted row. All three routers did so.
- **Cause:** Only a group's main table has a metadata schema, and its absence counted as proof that no split had started.
- **Fix:** That check also fails if the table is published for another table's split, or does not exist.
- **Cost:** One catalog lookup in each side check before `start`.
- **Test:** `TestRouterRefusesAMemberOfAGroup`.
