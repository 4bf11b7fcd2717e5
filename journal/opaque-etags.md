# PostgreSQL's write side shows ETags, and no versions

## Problem

Four faults had one cause: the API showed `EPOCH.POSITION` where nothing kept an order.

- A plain SQL row showed a hash as its version, which could fall. No order can be
  [assigned to such a write](bugs/plain-sql-versions-and-keys.md) on the write side.
- A row API write beside a large transaction got a [lower position than the log gave it](bugs/recorded-1.10-displaced-version.md).
- A repack changed each row's `xmin`, and the version fell back to the hash.
- `abort` or a dropped column [failed a valid `If-Match`](bugs/abort-changes-version.md).

## Choice

A number is shown only if another store's log has assigned it, which the client tells from the copy and the epoch.
Everything else is an opaque ETag: the stored version and a validator, each of which outlasts what ends the other.

| Writer | Stored version | Validator |
|---|---|---|
| The row API | Its entry, which crosses a handoff and a migration | A hash of the contents. It counts only if the key has no entry, as after `abort` |
| Any other | A hash of the contents, which crosses a handoff and `abort` | A hash of `xmin`, the table and the server's incarnation, which crosses a migration |

The Go client's `Version` holds either kind, so `IfVersion(saved.Version)` works unchanged. A version from before the upgrade
still works as a condition. The checkers order the writes by the position within the ETag, so they check what they did before.

This adds more than it removes. A write now reads its rows back, which is a third round trip per group for tables without
triggers, and its validator travels with its receipt, so that a repeat returns the same ETag after a handoff.

## Options

All by reasoning, with no attempt in code.

| Option | Why not |
|---|---|
| Only a hash of the contents | It removes the most: the row API's entries, `is_exact` and `held_plain_version`. But two writers with one ETag would both succeed if the first changes no value, and a row that is changed and changed back would pass. The released API refuses both. A dropped column would still give 412, and the checkers would lose their order |
| Only `xmin` | A handoff would fail every condition |
| Positions from commit LSNs | It orders the row API's writes exactly, but not plain SQL's, and replaces the log's whole numbering |
| A hash per column, to outlast a dropped one | The ETag grows with the table, and misses a write of a column that was added since |
| Show `1.1` for a copied row | It is ordered until the index is rebuilt, and then falls. A hit would no longer work as a condition |
| Let the hash decide when an entry has another `xmin` | A repack would keep the ETag, but plain SQL that changes a row and changes it back would pass too. A needless 412 is the safer error |

## Left

An unchanged row that the row API wrote still gets 412 after a repack, a restored dump or a repair, and after a handoff if the
log displaced its write. In that last case a repeat on the new write side also returns another ETag.
