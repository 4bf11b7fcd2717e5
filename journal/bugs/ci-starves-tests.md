# Three tests failed in CI under the race detector

**Found by** CI. The same commit had passed `.ci/run` on another machine. CI's log was truncated, and had the message of the
first test only.

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| `TestCheckCountsTheSlotsOfDatabasesThatDoNotExistYet` | It expected an exact count of slots and senders on the server that the parallel tests share. `check` rightly counts those of other databases | CI's message: 130 instead of 129 | It has its own server |
| `TestRebuildOutlastsTheLogAndResumesAfterRestarts` | It needs 50 s of CPU under the detector. The cluster's context ends after 2 minutes, which stops the writers that pace the rebuild | Reproduced in 1 of 1 runs of the package with `GOMAXPROCS=32` on 3 busy cores | It is not parallel |
| `TestFencedWriteIsHeldUntilTheFenceResolves` | The abort of a fence starts after 1 s, and a write is held for 1.5 s. A starved process needs over 500 ms for that commit, and the write gets a retryable error | Reproduced twice in about 160 runs at a low priority on 2 busy cores | It is not parallel |

That CI's last two failures were the reproduced ones is inferred. No test's limit, timeout, workload or assertion changed,
but the tests now run under less load. A model that did not write the change judged them as strict.

**The shared cause.** `make test` ran one package per 4 cores, but each package ran as many parallel tests as the machine has
cores: up to 256 clusters on 32 cores. It now limits both, to at most two tests per core.

`.ci/run` printed every line of a failed package. It now prints only the failed tests, with their messages last.

**Cost:** none in the product.
