# An unused sequence blocks the start

- **Found by:** a model that reviewed the fixes of the row API.
- **Symptom:** `start` refuses a former serial column that still owns an exhausted sequence.
- **Cause:** Since [owned-sequence-missing-on-shards](bug-owned-sequence-missing-on-shards.md), such a sequence counts as used.
- **Verdict:** open, with no time for an attempt.
