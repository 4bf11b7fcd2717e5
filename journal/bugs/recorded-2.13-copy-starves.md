# The copy starves on a busy host

- **Found by:** benchmarks; see [admission](../admission.md).
- **Verdict:** Reproduced and open. No fix was attempted.
- **Run:** `shapes/random-keys.yaml` with 1 million rows, 5,000 writes/s and `memory: 512MiB`, with 15 nodes and the
  clients on 4 cores. The copy had not ended after 180 s, with no anomaly and a lag below 0.4 s. The previous release
  was at about half after 100 s. One run each.
