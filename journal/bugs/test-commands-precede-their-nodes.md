# A test ran a command before its nodes listened

**Found by** CI, in `TestDivergedTablesKeepTheirWritesUntilTheLossIsAccepted`. The same commit had passed `.ci/run` on another machine.

**Symptom.** `import` exited with "none of the 16 node addresses answers".

**Cause.** The test kills every node, starts them with `startNamedNodes`, and imports rows. That function returned once the
processes existed, and a command tries each address once. With `TABLESPLIT_RESTART_DELAY=500ms`, which delays a process's start,
the test failed with CI's message at the first attempt.

**Fix.** `startNamedNodes` waits until each node listens. No assertion, limit or workload changed. To find other races of this kind,
the process-level tests ran on a build in which two of three nodes start up to 1.2 s late.

**Cost:** none in the product.
