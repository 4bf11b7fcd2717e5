# A copy did not end on a starved machine

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Not reproduced.
- **Tried:** `tablesplit bench --workload workloads/check/delta-restores.yaml --seed 51015 --ignore-time-bounds`, once,
  on four cores that it shared with `test/generated`. The copy took 27 s, and the run had 14 faults and no anomaly.
- **Cause:** Inferred: the failed run had a load average of 130, under which the sinks fell behind the 2 MiB log again
  and again.
