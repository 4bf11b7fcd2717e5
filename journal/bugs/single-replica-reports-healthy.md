# A write side with one replica reported no problem

**Found by** a model that tested the operator's tools.

**Symptom.** After `cluster recover`, the lost nodes were drained and removed without a spare. The table had one replica, and `status` and
`check` were clean.

**Cause.** The recovery makes the lost members learners, and a drain removes a learner without a replacement. The planner only logged that it had no node.

**Fix.** `status` has a problem, and `check` fails, while a group has fewer members than it started with. The drain still completes: a lost
learner holds nothing to move, and the group grows again once a node is added.

**Test.** `TestGroupThatLacksReplicasIsAProblem`. **Cost.** None.
