# The history checker

## Problem
`bench` must decide tens of millions of operations on the machine that also runs the cluster, share no logic with the system, and be able to fail.

## Decisions
**Rows name their writes.** A row is derived from (seed, key, write id), and `created_at` and `updated_at` carry the ids of its last full write and its
last write. Any returned row, even a search hit, is regenerated and compared, so the history needs 8 bytes for a value. Records are 64 bytes without
pointers, in 4 MiB blocks that the garbage collector does not scan.

**Linearizability: a sweep, with Porcupine beside it.**

| Option | Result |
|---|---|
| Porcupine for every key | Not built. It copies a bit set per step, so memory is quadratic in a hot row's history |
| A linear sweep in version order, and Porcupine whenever an unknown write is needed | Failed in the first random fault runs: one hot row with 771 operations was undecided after 60 s. Every subset of the unknown writes is a state of its search |
| The sweep branches on unknown writes itself | Chosen. Nine generated hot-row histories (up to 100,000 operations, up to 20% unknown) take 0.4 s together. A run with 46,023 unknown writes had no undecided key |

The sweep applies an unknown write only where it explains something, takes interchangeable ones in order, and drops dominated candidates. It gave
Porcupine's verdict on every one of 10,000 perturbed histories, and Porcupine still repeats every concurrent history of up to 16 operations.

**A bound on the sweep.** An overloaded run with 40 hot rows stayed in the sweep for over 4 minutes. The sweep limited its finished candidates, and not the paths to them.
Generated histories repeat it: of six with 3,000 to 5,000 operations and 10 to 80% unknown writes, two ended `undecided` and four had not ended after 20 s. Each now takes under 10 ms.

| Cause | Change |
|---|---|
| Paths that met in one state were each extended to the end | Dominated candidates are dropped after every write |
| An unknown write that some read showed as a patch's base was tried at every point, in every subset | It is tried only between that patch and the full write or observed patch before it |
| Candidates differed in ids that no read showed, and in compare-and-set writes whose version had passed | A candidate has four counts, one per kind of write |
| A candidate that had passed a waiting read's version lived until that read returned | It is dropped at once |
| The counts that no other candidate dominates can still grow with the square of the history | The first sweep keeps one candidate per state and set of waiting operations. If it fails, a sweep with unlimited unknown writes looks for a proof, and then each further one is four times as wide |

The changes were not measured apart. A key gets 10 million steps and 20,000 more per operation, and is then `undecided`, which invalidates the run. Steps were preferred to a timeout because the verdict then does not depend on the machine.
600 random linearizable histories of up to 8,200 operations all passed in the first sweep, with at most 378 steps per operation. A history that was built to exceed the limit has 1,800 operations and ends after 1 s.
The sweep gave Porcupine's verdict for 1,000,000 seeds (12,000 in CI), whose histories now also have changed responses and unknown writes that never take effect.

**Sinks.** "Not found" carries no version, so it takes the lowest deleted state that fits. That never raises a false alarm, and a row shown afterwards must be newer.

**Lag** is measured by reading sampled writes back from the sinks. The cluster's own lag figure was rejected because it is the system's word.

## Making the mutations show
| Mutation | What it took |
|---|---|
| `guard`, `tombstones` | Chunks held in the proxy for 6 s while rows change: 450 and 5,388 rows wrong in the first run |
| `floor` | The first run reported nothing. The mutation stopped the floor from rising, and the real stores collect only up to the stored floor, so it merely disabled collection. It now removes the check that admits a chunk: 4,389 resurrected rows |
| `fence` | Ordinary handoffs under load: 1,206 lost writes |
| `read-confirmation` | A leader cut off from its peers but not from clients: 77 keys not linearizable |
| `fsync` | SIGKILL keeps the page cache, so the test build journals unsynced writes and the nemesis undoes them. With 100,000 rows the WAL refused to open, which is right but never reaches the checker. Within one WAL segment: 135 lost writes |

A handoff takes milliseconds, so a delay cannot aim at its steps. The proxy recognizes the `Fence` and `Release` proposals and holds the request or its reply until the fault is in effect.
