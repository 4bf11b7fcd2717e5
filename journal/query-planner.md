# The query planner

The proxy has to choose a shard from SQL that an ORM wrote, in a few microseconds, and a wrong choice is a wrong answer
without an error. ORMs name most rows by `id` alone, join along foreign keys, and often inline their values. The planner
is `server/proxy/route`, its catalog comes from `server/proxy/source`, and `server/proxy/traffic` feeds `tablesplit
queries`. Times are from two cores of a busy machine, so only their ratios count.

## What is proved

| Option | Verdict |
|---|---|
| Find `shard_key = value` anywhere in the `WHERE` | Wrong under `OR`, `NOT`, an outer join or a second table. Other proxies' trackers list these |
| Ask the server, by `EXPLAIN` | A round trip for each shape, and a plan does not say which parameter restricts which scan |
| A list of accepted statement forms | Sound, but every ORM and version needs more forms |
| Confine each use of a table, by one rule | Chosen |

The rule is above `route.occurrence`. A use of a table is confined if a condition that drops its rows equates one of its
*locators* with constants, or with the same locator of a use that is already confined. A locator is the shard key, a
unique key, or a foreign key that leads to either. Expressions carry where their values come from, so `VALUES`, `unnest`,
`IN (SELECT ...)`, CTEs, `RETURNING` and `MERGE` need no rule of their own. Conditions are not pushed into a subquery in
`FROM`: that needs rules for `LIMIT`, windows and aggregates, and such a read is still right on the total table.

What the planner cannot see into runs on the source after R26's wait, where the fence refuses its writes. That covers
dynamic SQL, and a relation or function that the catalog lacks. So a new view needs no current catalog to be safe. The
cost is that wait for each use of a temporary table. A view that is *replaced* without the proxy is noticed within a second.

## Literals and positions

Multigres's parser records no positions, which both the cache and the schema rewrite need.

| Option | Per statement of 300 bytes | Verdict |
|---|---|---|
| Parse and plan each text | 82 µs, 420 allocations | More than the budget of a whole transaction |
| Cache by text | | Literal SQL never repeats |
| The parser's own normalizer | Needs the parse | |
| Print the changed tree | | A survey of 17,701 statements found 89 that printing changes |
| A lexer that cuts out literals and comments, and a cache by the rest | 2.2 µs, 2 allocations, with the key's conversion | Chosen |

On a miss the parser gets a text in which each literal, and each name of a group table, is replaced by its index. The tree
then says which token it came from, and a plan cannot depend on a value. The exceptions stay in the cache key: the length
in `varchar(n)`, which truncates, and the name in `nextval('...')`. A `DO` block is not cached.

The rewrite qualifies unqualified names too. A `search_path` per shard would make the server plan each prepared statement
again whenever a connection changes shards.

## The parser's faults

- It panics on `((a JOIN b ON ...)) alias`, and lacks PostgreSQL 18's syntax. Such a text is judged by its words: a read
  goes to the total table, and a write of a co-located table is refused.
- `(SELECT ... FOR UPDATE) LIMIT 1` silently loses the locking clause, and likewise `ORDER BY`. So the planner counts the
  `SELECT`s and locking clauses in the tokens, and distrusts a tree with fewer.
- Its generated visitor was not used. Reflection cannot miss a field, and runs only on a miss.

## Tests

A seeded generator writes joins, subqueries, set operations and DML over small ranges of values. Each routed statement runs
on the unsplit tables and on every shard that its plan allows. 20,000 with rows gave no difference, and CI runs 2,000.
I removed six of the planner's rules in turn. The first generator caught four. It needed more correlated subqueries to
catch an aggregate under `EXISTS` and the second arm of a `UNION`. Key texts are compared with the server's, for nine
types in both formats.

## `tablesplit queries`

The text does not show whether two ids are in one shard, or whether Django's `save()`, which assigns every column, changes
the shard key.

| Option | Verdict |
|---|---|
| Report every such shape as refused | Blocks the cutover of nearly every application |
| Guess a key change from a short `SET` list | Wrong both ways |
| Look the rows up afterwards | They may be deleted, or have their new key |
| Look up a sample before the statement runs | Chosen. One connection, 100 lookups a second, at most 50 ms of delay |

A rare bad value in a frequent shape can therefore be missed. The sample uses tablesplit's role, and no client sees its
result. Recording costs 0.7 µs a statement. Refused shapes have their own memory limit, so generated SQL cannot crowd them out.

## Wrong guesses

- A string that is no integer seemed safe to ignore, since the server rejects it. In `IN ('2.0', 1.0)` it is a `numeric`, and matches.
- The parser nests `a OR b OR c` to the left, so 4,000 terms passed the depth limit. Chains are now flattened first.
- A budget of steps for each statement let one text of many statements multiply it. CTEs can double a list at each level.
- I first used an inserted shard key, and the parent only for a `NULL`. The trigger that `prepare` adds overrides any value.

## Not done

A `timestamptz` shard key without an offset depends on the session's time zone, so it confines nothing.
A proxy's record does not survive its restart.
