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
