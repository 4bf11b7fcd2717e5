# A drained gateway of the first release kept writing after the version rose

- **Found by:** a model that reviewed [the rule for drained nodes](recover-in-upgrade-deadlock.md).
- **Symptom:** The gateway was paused for 5 s, and the stores were converted meanwhile. It then accepted an outdated
  `If-Match`.
- **Cause:** Nodes enforce the version on each other, and a gateway of PostgreSQL needs no other node.
- **Fix:** Such a gateway holds the version back until it is removed.
- **Left:** By reading, `cluster remove` of an old gateway that still runs has the same effect. Only a conversion that
  breaks the first release's statements would stop it.
- **Test:** `TestVersionWaitsForADrainedGatewayOfPostgreSQL`.
- **Cost:** None.
