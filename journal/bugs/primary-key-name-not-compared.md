# The shards kept the primary key's old name

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** `ON CONFLICT ON CONSTRAINT` failed after the cutover.
- **Cause:** The name was copied at the table's creation, and never compared.
- **Fix:** It is a property of the blueprint.
- **Test:** `TestShardsFollowTheNameOfThePrimaryKey`.
- **Cost:** None.
