# Proving that a trigger stays on its shard

A shard runs triggers, policies, defaults and checks on its own rows. Nothing on the server notices a read or an `UPDATE` that
misses another shard's row, so the fence cannot enforce this rule.

| Option | Result |
|---|---|
| Refuse all code that names a co-located table | About 80 lines, but the usual trigger, which updates its parent's total, would need `--relax-constraints`. That flag would then be given by habit |
| Run such a write on the source | The source is not the write side |
| Prove each statement confined by the row | Chosen. The planner already proves this for a client's statement, with constants in place of the row |

`NEW`, `OLD` and the transition tables are occurrences that are confined from the start, and a constant confines nothing. A splitter
finds the SQL in PL/pgSQL by the keywords at which the server's grammar ends an expression. A variable has the union of all its
assignments, whatever their order, so no control flow is modelled. The proof follows calls with their arguments and results,
recursive CTEs by induction, and `EXECUTE` of a text that is built from constants, `TG_ARGV` and the table's name.

One implementation serves `check`, the cutover, migrations and the proxy. The verdicts differ in what the proxy does after
the operator's consent:

| Verdict | Example | The proxy |
|---|---|---|
| Certain | No condition ties a table to the row, or one equates its shard key with `NEW.billed_id` or a constant | Refuses the write. A named shard key lifts that for a trigger, and not for a policy |
| Unknown | A key that the proof loses, an undeclared foreign key, a computed `EXECUTE`, C code, an advisory lock, an insert that the fence checks | Runs the write. An advisory lock that only triggers take works |

## What went wrong

- The catalog's queries deparsed nothing, because that waits for table locks. A policy's text is needed now. It is read in a
  second query with a 50 ms lock timeout, and the previous text serves while the table is locked.
- tablesplit's own sessions allow only nested loops. With 600 tables and 600 functions the catalog took 10 s there, and 1.9 s in the
  proxy, where a subquery scanned a CTE for each tree. Index lookups, and the usual plan methods for this query, gave 0.3 s.
- A relaxed constraint is recognized by its definition, so that it can be renamed. A second trigger with the same function
  passed a migration for that reason. The definition of code now includes its name.
- `x IN (SELECT ...)` confined only the outer table. The usual policy needs the other direction, which holds if the subquery has no
  limit, aggregate or `DISTINCT`. A scalar subquery with rows on several shards loses its error that way, which is accepted.
- The first version stopped at a routine's boundary, so `account_id IN (SELECT list_accounts())` was a certain violation, and
  each write of its roles was refused. A model that tested the fix found it. The comparison now restricts the query that gives the
  routine's result, and anything else in such a routine counts as unknown.
- At first every failed proof was certain, so a key that passed through `max()` refused all writes of its table even after the
  consent. Teaching the proof more expressions could never end that. A second pass now takes each comparison that it cannot follow
  for a confining one, and only a table that is still unconfined is certain. A policy gets no such benefit for a session's value or
  an undeclared foreign key, because a wrong guess there admits a write that the policy denies.
- A foreign key in the `NEW` of a `BEFORE` trigger was trusted before its check. Distrusting it always would have listed the usual
  trigger that copies a value from its parent. It is distrusted only where a later step or trigger can skip the row or overwrite the
  key. That needs the conditions on `TG_OP`, because many triggers end with `RETURN OLD` for a delete, or an unreachable `RETURN NULL`.

## Not proved, although right

`NOT IN`, keys that pass through JSON or text, `coalesce(key, 0)`, a `BEFORE` trigger that returns a copy of `NEW`,
a subquery without a key whose result is then compared with the row's key, and
a foreign key that is `NOT VALID`. Adding `AND shard_key = NEW.shard_key` makes each provable.

## Proved, although wrong

These need a row that refers to another shard key, which is otherwise refused: a `BEFORE` trigger's write of the parent when
`ON CONFLICT` then drops the row, and an `AFTER` trigger that deletes its row before a deferred foreign key is checked.
