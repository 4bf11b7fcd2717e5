# A restored OpenSearch state adopted a later index

- **Found by:** a model that tested the search index.
- **Symptom:** After `rebuild search` and a snapshot restore, deleted rows stayed in a complete index.
- **Cause:** The restored record chose the name of the rebuild's index for its new, empty one.
- **Fix:** Each index gets its own family: a hash of the previous family, the state index's `history_uuid` and the
  mappings. Cleanup lists all of a partition's families.
- **Rejected:** A random name. Each failed or concurrent attempt would leave an index, without bound while the state is
  blocked.
- **Test:** `TestRestoredStateDoesNotAdoptALaterIndex`.
- **Cost:** One request for each new index.
