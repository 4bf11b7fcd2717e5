# A damaged node once never rebuilt itself

- **Found by:** `test/damage`, seed 1104; see [the fourth check](../fourth-check.md).
- **Verdict:** Not reproduced: the seed passed 10 of 10 runs.
- **Left:** By reading, a damaged node, a restarted one and a restoring one can wait for each other, because the damaged
  node opens no port. That is two incomplete replicas, and `cluster recover` ends it.
