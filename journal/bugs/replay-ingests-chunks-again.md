# A restart during the copy multiplied a node's base files

- **Verdict:** Fixed.
- **Symptom:** After a kill during the copy, a shard node had three times as many base files.
- **Cause:** An ingest is durable at once, but the applied index only with the next flush of the live layer, which
  chunks hardly fill. Each start therefore ingested every chunk since that flush again, above its own copy. A unit test
  shows that doubling. That it explains all of the tripling is an inference.
- **Fix:** A chunk whose range has rows in the base layer is compared with them, and skipped if they are equal.
- **Rejected:** Skipping every chunk whose range has rows. A later chunk may replace them.
- **Test:** `TestReplayIngestsOnlyTheChunksThatTheBaseLayerLacks`.
- **Cost:** A replay reads those chunks twice, and a new chunk costs one seek.
