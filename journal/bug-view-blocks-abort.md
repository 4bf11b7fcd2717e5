# A view on a shard's table delays `abort`

- **Verdict:** Intended. Dropping the table with `CASCADE` would drop the user's view.
- **Found by:** a model that tested the operator's commands.
- **Symptom:** `abort` exits 1, and names the shard and that objects depend on its table. The source is released and
  takes writes. The command completes by itself once the view is dropped.
