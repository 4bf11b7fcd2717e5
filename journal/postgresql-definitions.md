# Shards that behave like the source

## Problem

The first release created a shard's columns, checks and indexes, and left the rest to the operator. The cutover compared names, one missing object per attempt.
So `check` passed and `start` failed on a schema privilege, a cutover was "safe" for an application without a grant, and a child table created empty on the shards
satisfied the foreign key's name. A shard in the C locale computed other values for `lower(name)`. Each fault came from a list of things to check that was separate from the list of things to create.

## One description for creating and comparing

| Option | Outcome |
|---|---|
| Run `pg_dump --schema-only --table` | Rejected without a trial. It leaves out the types, functions and extensions that the table needs, must be installed on each splitter in a version as new as the server's, and gives text that cannot be divided into phases or moved to a shard's schema. |
| Dump the whole database's schema | Rejected. It creates the empty child tables that lose rows. |
| Walk `pg_depend`, and print each object with the catalog functions | Chosen. The same query runs on both sides, so creating is "apply the differences", and the cutover's check is "no difference". |

`check` applies the same differences in a transaction and rolls back, with a savepoint per object. Predicting privileges from the catalog would repeat the server's rules, such as which extensions are trusted.

What did not work at first:

- `pg_depend` has nothing for a PL/pgSQL body. Names are taken from its tokens. Matching every word against every relation would refuse a table whose trigger has a variable called `status`, so a relation counts only after `FROM`, `JOIN`, `UPDATE`, `INSERT INTO` or `nextval`.
- The walk followed an entry's internal dependency alone, which is right for an array type. A generated column's expression has one on its column, so its text search configuration was missed.
- A domain's check can call a function that takes a domain, so domain constraints are objects of their own, created last.
- Printed definitions are no fixed point. `BETWEEN` leaves a nested `AND` that the parser flattens, and the cast of `ARRAY[...]` moves to its elements. Removing all parentheses would equate `(a OR b) AND c` with `a OR (b AND c)`, so only those two changes are undone.

A cutover does not create what is missing, other than `NOT VALID` constraints. An index could take hours, and a dry run could not say whether it would succeed. A repeated `start` does it.

## A migration during the cutover

An uncommitted `CREATE TRIGGER` is invisible to the comparison. Holding a table lock from the comparison to the release would queue a waiting `ALTER TABLE`, and the application behind it, for seconds.
Comparing 64 shards inside the fence would use its time. So the fence takes `ROW EXCLUSIVE`, which waits only for DDL, and compares one digest of catalog rows with the one from before the comparison.

## Another locale

Refusing such a database is the only way to make every query equal, because `lower($1)` follows the database. But it refuses the result of a plain `CREATE DATABASE`, which the first release accepted.
The columns get the source's collation instead. The table's own expressions are then searched for a locale-dependent call that still has the default collation, which is refused. The application's
column-free expressions remain, and `check` warns. An encoding has no such remedy: a UTF-8 shard would accept a character that stops the rollback.

## Foreign keys and uniqueness

Sinks write under `session_replication_role = replica`, which skips foreign keys. Firing them would repeat the cascades on the source, but a child row could still be inserted for a parent that a shard had just deleted.
So a foreign key is dropped. A key that a sequence or a random UUID fills needs no consent: the shards' ranges are disjoint, and asking on nearly every table would teach operators to pass the flag unread.

A foreign key can also appear after the cutover, from a migration or from the first release. Stopping the reverse stream would keep it true but block the rollback, and dropping it needs consent.
It is added again as `NOT VALID`, which still checks the source's own writes and lets a dump restore.

## Text format

`pgoutput` has one switch for binary format. `isbn13[]` has a send function and its element has none, so the WAL sender itself fails; `tsquery` rejects its own empty value; a composite carries OIDs.
A list of bad types would miss the next extension. A table with any type that tablesplit does not convert itself therefore uses text in the log and in writes, as `pg_dump` does. Other tables keep the binary path. The cost of text was not measured.

Text depends on `TimeZone`, `DateStyle` and `IntervalStyle`. Setting them per session would change what the application's triggers and checks compute under the row API,
so they are set on the replication connection, in read transactions, and on one SQL function.

Rows first went to the server as a text array of the table's row type. That type needs a value for a generated column, and a `NOT NULL` domain rejects the NULL. They are now a JSON array of texts, cast to the base types.

## Keys that do not sort by bytes

The protocol's ranges are in byte order, and an index under ICU is not. Covering a byte range with index ranges is unsound with contractions and ignorable characters, and a missed row would be missed by `verify` too.
A sorted list of keys goes stale under inserts. Such a range is therefore filtered and sorted, after narrowing by the bounds' common prefix and by enum labels. That is right at any size, but quadratic, so a large table still needs the index.

## Virtual columns

The server refuses updates of a published table with a virtual column under `REPLICA IDENTITY FULL`. Such a table keeps a key as its identity, and the reader takes unchanged TOAST values from the table.
A row written under a savepoint has an `xmin` that the log does not show, so the reader could not tell it from a later update of only the TOAST value, and dropped the slot.
That was first accepted with a warning. The generated tables then showed that the copy never completed under steady savepoints.

Sending the stored value at once could show a value, then an older one from the log. The age of a TOAST chunk's id says nothing about recent values. So the record is held until the log passes the WAL position of the read,
and dropped if its key changes before then.
