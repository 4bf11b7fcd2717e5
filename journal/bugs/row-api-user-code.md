# Triggers ran under the row API's timeout and settings, and saw other requests

Found by models that tested the clients and connectors.

| Script | How it showed |
|---|---|
| `trigger-catches-row-api-lock-timeout` | `WHEN OTHERS` caught the 50 ms `lock_timeout`, and the acknowledged write lacked the trigger's effect |
| `after-trigger-sees-other-requests`, `shared-transaction-loses-history-rows` | Requests shared a statement or a transaction |
| `row-api-disables-joins-of-triggers` | A trigger's join became a nested loop of 900 million steps |
| `row-api-ignores-serializable-default` | A trigger's invariant was broken at `read committed` |
| `slow-write-never-commits-and-blocks-lane` | A write of 32 s never committed, and stopped its lane |

**Cause.** The lanes treated the user's code as a part of tablesplit's own statements.

**Fix and cost.** See [the design](../row-api-user-code.md). **Tests.** `write_user_code_test.go`.

`if-match-any-rejects-omitted-identity` had another cause: a replacement's omitted identity column counted as a given NULL.
Its test is `TestReplacementMayOmitAnIdentityColumn`.

**Open.** A batch still ends after 30 s, so `import` with a slow trigger can fail.
