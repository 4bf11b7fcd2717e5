# Which database is a store's

## Problem
After `finish`, a shard was dumped, restored in another database, and its URL changed. A finished shard needs no
confirmation, so both databases took writes and issued the same ids. The old one's writes reached no copy, `verify` passed,
and `retire` missed its slot. Before `finish` the new database was confirmed against the total table, with the same result.
An empty database at the new URL made the total table take the shard back beside the old one.

## Options
| Identity | Result |
|---|---|
| The URL | Changes with a host name, a password or a standby, and not with a repointed name |
| A random id in the metadata | A dump copies it |
| The incarnation | Changes at each restart |
| **System identifier, database OID and metadata schema** | Chosen. A standby and a file-system backup keep it, and a dump or a clone does not |

| Record | Result |
|---|---|
| Only in the database | A finished copy can refuse writes without tablesplit. An empty database, an older dump, and a return to the first database are not noticed |
| Only in the total table | A shard must be movable when the source is gone |
| **In the database and in the controller, with a generation** | Chosen. The generation decides after a restore of either |

The new database may take over if the recorded one:
- was closed before the dump, which the dump itself proves, so that no credentials for the old server are needed;
- no longer exists on the same server, or its address now leads to another server: a restore in place;
- was no write side;
- is given up by `replace_database()`.

## Rejected
- Closing the old database without asking when it is on the same server. Its writes since the dump would be lost silently.
- Closing it in `replace_database()` itself. A staging clone on the same server would stop the real shard. A splitter does it,
  because only the configured database gets there.

## Not covered
Two copies of one data directory have one identity, as a primary and its promoted standby do. Fencing the old primary is
part of a failover. `pg_upgrade` changes the system identifier, and passes as a restore in place if the address stays.
