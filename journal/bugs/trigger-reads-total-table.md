# A shard's trigger read the total table

- **Found by:** a model that replayed public bug reports of similar tools.
- **Symptom:** With shards as schemas, a trigger that numbers an account's rows stored the same number for every row API
  write after the cutover.
- **Cause:** The row API's sessions kept the role's `search_path`, so the table's unqualified name meant the total
  table.
- **Fix:** A store in another schema than the source's puts that schema first. `WithPortableOutput` restores the path
  instead of resetting it. A function that sets its own `search_path` or has a parsed body cannot follow, and refuses
  the cutover like one that names the schema.
- **Test:** `TestTriggerOfARowAPIWriteReadsTheShardInItsOwnSchema`,
  `TestFunctionThatIsBoundToTheSourceSchemaRefusesTheCutover`.
- **Cost:** None per request.
