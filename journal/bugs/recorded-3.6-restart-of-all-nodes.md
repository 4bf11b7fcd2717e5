# Writes stall for longer than a power loss lasts

- **Found by:** runs at the full write rate; see [failover](../failover.md).
- **Verdict:** Open. The backlog needs that rate, and was not reproduced.
- **Run:** With 16 shards and no load, the first write after a kill of all nodes succeeded 0.23 to 0.37 s after their
  start in the first release, 0.28 to 0.45 s in the second, and 0.32 to 0.43 s now. Four restarts each, on 4 cores.
