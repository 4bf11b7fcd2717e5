# An unused sequence blocked the start

- **Found by:** a model that reviewed the fixes of the row API.
- **Symptom:** `start` refused a former serial column that still owned an exhausted sequence.
- **Cause:** Since [owned-sequence-missing-on-shards](owned-sequence-missing-on-shards.md), such a sequence counted as used.
- **Fix:** A sequence that no default calls is divided only if it has values for the shards. If it is exhausted, nothing can
  call it, and it is ignored. A descending, cyclic or nearly exhausted one may be in use, so it blocks the cutover until it
  is `OWNED BY NONE`.
- **Test:** `TestExhaustedSequenceThatNoDefaultCallsIsIgnored`, `TestUndividedSequenceThatNoDefaultCallsBlocksOnlyCutover`.
- **Cost:** None.
