# Widening a column in a migration

**Problem.** `ALTER COLUMN ... TYPE varchar(70)` is among the commonest generated migrations, and was refused as a change
of values. The runbook's way costs a repair of every copy.

**What counts as widening.** The same type with another modifier, or `varchar` and `text`, without a rewrite. The absence
of a rewrite alone is not enough: under UTC, `timestamp` to `timestamptz` has none, and changes every value's text.

**The window.** The first guess was that a sink with the old type refuses a longer value until it is altered, as it does a
new enum value. It does not always: `varchar(n)` cuts excess spaces and `timestamp(0)` rounds, both without an error.

| Option | Verdict |
|---|---|
| Alter the sinks first | The source is both a sink and a write side after a partial cutover, and a refused migration would leave the shards wider |
| Allow only types whose sinks refuse | Leaves out `varchar` |
| A check in each batch | Costs every batch |
| **Halt the source's log until every table is altered, combined copies first** | The streams wait as for an added column |

A flag in the source's metadata halts the reader, which looks at it at each change of the logged columns. The price is
that a combined copy cannot be left behind, so its views and long readers refuse the migration beforehand.

**Tests.** `TestMigrationWidensColumnsInEachPhase`, `TestMigrationRefusesATypeThatIsNotJustWider`.
