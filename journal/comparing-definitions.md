# Comparing a shard's definitions with the source's

**Problem.** A cutover passed although the source's unique index was on `(at::date)` and the shard's on `at`. The shard
then took rows that blocked the rollback. A script that replaced the index after `start` showed it.

**Cause.** The catalog's text does not survive being parsed: `code IN ('a', 'b')` on a `varchar` is printed with a cast
of the array, and after one more round with casts of its elements. To hide that, a normalizer removed every cast from a
definition that had an array.

| Option | Verdict |
|---|---|
| A better normalizer | It would repeat the server's parser, and each mistake hides a difference |
| Record the source's text beside each object | Says nothing about an object that the operator has made or altered, and existing splits have no record |
| Create the object again on an empty copy of the table | Needs the partitions, and does not cover domains and functions |
| `EXPLAIN VERBOSE` of the expression | Folds constants and inlines functions, so unequal definitions print alike |
| **Parse both texts as the body of a SQL function, and print that** | One form for every kind of object, no table, and only a share lock |

Each object lists the expressions in its definition. Only if two definitions differ are their expressions printed, in a
schema that is rolled back. Everything is then compared as text. Nested array casts move one level per round, so the
printing repeats until the text is stable.

**Cost.** A few catalog writes that are rolled back, for each object whose text differs. The role needs `CREATE` on the
database, as it does for the metadata.

**Tests.** `TestCastBesideAnArrayIsADifference`, `TestReprintedExpressionsAreNoDifference`.
