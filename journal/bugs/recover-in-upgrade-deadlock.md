# A group that lost two machines in an upgrade could not be recovered

**Found by** a model that tested the operator's tools.

**Symptom.** `cluster recover` needed version 2, the version waited for the dead nodes, their removal needed a drain, and the drain needed a leader.

**Fix.** A node that is down and drained no longer holds the version back, and the refusal names that step.

**Test.** `TestVersionWaitsForEachNodeThatMayRunAnOlderRelease`, case "drained and down".

**Cost.** A node that is drained and stopped during an upgrade can return only with the new release.
