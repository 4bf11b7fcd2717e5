# Bugs found by the fault runs on real processes

| Symptom | Cause | Fix |
|---|---|---|
| Nodes exited with "address already in use", in about a third of the random runs on some machines | `localcluster` assumed that ephemeral ports start at 32768. There they were 16384 to 32767, and outgoing connections took the ports of nodes that were down | It reads the range |
| `undecided` on a hot row after an outage | Porcupine's search is exponential in the unknown writes | See [checker.md](checker.md) |
| The `floor` mutation changed nothing | It was placed where it only disabled tombstone collection | Moved to the admission of chunks |
| Preload timed out, and elections never settled, with seven clusters in one test process | The link proxies of all clusters shared one starved process | One process per seed |
| The end of a run took 10 s per queued lag sample when a sink was unreachable | The prober took the next sample before it looked at the stop signal | It stops first |

At low priority on a machine with a load average of 600, two runs also failed because no handoff was accepted for 90 s: the new owner was always over 500 ms behind.
That is the precheck working as designed on a starved sink.

## Open
- **`hot-account.yaml` on eight 8-core hosts at 40,000 writes/s.** At 7cf306d the writes fell behind for about 20 s after the rollback (longest 4.0 s); row-cache
  misses on the source are a guess. At e8741a2 write p99 was already 108 ms before the split, and the load collapsed when the copy began. The recorded client errors mostly say
  "not sent", for the index as well as the source, which points at the one generator host or its network. The smaller heap limit of f2e78d8 is another candidate. Neither was isolated then.
  It was the generator host's network, amplified by reconnections, and no longer occurs: see [scaling.md](scaling.md) and [overload.md](overload.md).
- **`small.yaml` misses the p99 rule on an idle 8-core host**: 15 ms at 7cf306d and 21 ms at e8741a2 against an allowed 13 to 14 ms, two runs each. Pinned to two cores at 7cf306d
  it was 128 and 209 ms against 26 and 29 ms.
