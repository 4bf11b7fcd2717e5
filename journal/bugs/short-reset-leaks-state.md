# The short reset left state for the next client

- **Found by:** a model that tested the proxy as a pooler (`replaced-trigger-leaks-setting`, `lastval-of-other-client`,
  `shared-plan-returns-other-tenant`).
- **Symptom:** A client read a setting of another's just-replaced trigger, another's `lastval` after a failed transaction,
  and another tenant's rows through a policy with an `IMMUTABLE` function.
- **Cause:** The short reset trusted an analysis that can be a second old, and postponed `DISCARD SEQUENCES` to a moment at
  which it could fail. No reset removed plans.
- **Fix:** Each change of owner is a full reset. It discards the plans after a statement that can reach an immutable
  function which reads a setting, the role or a table, and after any change of definitions in a database with such a
  function. The same rule decides when to look for a `PREPARE` of dynamic SQL.
- **Also:** A `DEALLOCATE ALL` in dynamic SQL ended the next client's session. The probe now finds it, and pins the connection
  (`TestDynamicDeallocateDoesNotEndAnotherSession`).
- **Cost:** See [the design](../proxy-session-state.md).
- **Test:** `TestStatementsRunWithTheirSessionsState` (`lastval`), `TestCachedPlanHasNoValueOfAnotherSession`, and the cases
  of `TestRoutingRules` in which a connection changes owners.
- **Open:** For up to a second after a definition has changed without the proxy, its `PREPARE` or its plan can reach the
  next client. A custom setting that another session has defined reads as `''` instead of absent.
