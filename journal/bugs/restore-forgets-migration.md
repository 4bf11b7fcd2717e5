# A restored controller forgot a migration

**Found by** a model that tested the operator's commands.

**Symptom.** After the controller and the splitters were restored to before a `migrate`, the index returned an added column's default instead
of its value. The next `migrate` committed another history, and every storage node exited.

**Cause.** A splitter took lost migrations only from its own `migrations.json`. It then repeated `start` with the older schema.

**Fix.** It asks every node for its migrations, and repeats them before any other lost command. `start` and `migrate` do the same first.

**Decision.** Gateways count too. One that kept a column which the stores lack would give wrong answers. So a restore that is meant to undo a
migration must include them, as `docs/recovery.md` says.

**Test.** `TestMigrationThatOnlyStoresRememberIsRepeated`, which failed without the fix.

**Cost.** `start` and `migrate` wait up to 3 s longer while a node is silent.
