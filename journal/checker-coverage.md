# Checking plain SQL, forced recoveries and interrupted commands

A review of the first release found its wrong results where no history checker looked: forced recovery, `abort`, full disks and plain SQL.
It also found four checks that had become lenient.

## The lenient checks
| Check | What was wrong | Options | Choice |
|---|---|---|---|
| Lag probe | After one delete of unknown outcome, any 404 for that key ended a probe | Expire the flag (a late delete has no bound); clear it at the next acknowledgement (the earlier bug, a false lag of 145 s); read the write side | Read the write side. It costs one read per 404, and the probe keeps no state |
| Search | A result was only checked against itself | Assume the 5 s lag bound (false alarms during faults); use only rows that the index has no choice about | The latter: preloaded or already shown, with no later write sent. All pairs would be 10^10 evaluations at 8 million rows, so large accounts are sampled |
| p99 | Only `copy` and `verify` steps counted | One histogram for all later steps; one per step; one per kind | One per kind. A long `catch-up` would dilute a short `rebuild`, and the p99 of a single 50 ms step is its maximum |
| Handoff retry | The operator tests repeated a handoff that had aborted | | Only a precheck's refusal is repeated. Deleting one alternative of the pattern was not enough: an aborted handoff can give "is more than 500ms behind" as its reason |

## Ordering writes without versions
The sweep needs each key's writes in order, and SQL returns no version.

- Porcupine alone is exponential on a hot row during an outage.
- One write in flight per key gives the order, but never contends for a row lock, which is where capture by LSN is hardest.
- `RETURNING pg_current_wal_insert_lsn()` orders one server's writes. Between the sides it needs the epoch, which only tablesplit's metadata has.
- A counter in the client, taken between the statement's reply and `COMMIT`, while the row lock is held. Chosen. It trusts nothing of tablesplit, and a commit of unknown outcome has a rank too.
  The price is that autocommit statements are not exercised.

Clients that only use `pgroute` found nothing in the first release, because it checks the side before the statement. Statements sent directly on an outdated route gave 105 anomalies in 11,276 operations.

With 300 clients and 64 shards on 8 cores, the backlog from the copy never cleared. Each request got its connection just before its timeout, was interrupted, and so closed the connection.
Leaving a transaction one second once it has a connection did not help: writes still stopped for tens of seconds, probably because it then timed out in PgBouncer's queue. In a run with 10 s they did not stop, though that machine served less than the 2,000 writes/s offered.
PgBouncer also checks clients by MD5 instead of SCRAM; with that and smaller pools the p99 before the split fell from 877 to 83 ms (one run each).

## What a forced recovery may lose
Finding the exact cut would need the Raft index of each write. Instead the fault confirms that the survivor is current just before it kills it, so the interval of doubt starts a few milliseconds before the real one.
Writes answered in it become writes of unknown outcome, which the checker already handles. A refused write becomes one too, because its resend has no receipt and can then apply.

## Interrupting a command
An abort takes milliseconds on a small cluster, so a random delay rarely lands inside it. The proxy holds the command's record or one of its resets instead.
The admin client repeats a command on another splitter, which would hide an abort that does not complete by itself, so `bench` cancels the call once the controller has recorded the command.

## Full disks
A small tmpfs needs privileges, and a wrapped file system needs the test build and misses direct file access. `prlimit` with a file size limit of 0 works on any binary.
It gives `EFBIG` instead of `ENOSPC`, and also fails overwrites, which a full ext4 would accept.

## Descriptors under a partition
With 300 clients and 19 nodes, `bench` held 12,400 descriptors, and reached its limit of 20,000 within 8 s of a partition of the shard nodes. The proxy kept each abandoned dial until the cut ended.
That was not the only cause: with it fixed the count still rose to 18,300 in 40 s, because every client asked the controllers and splitters for routes and kept those connections.
With both fixed it hit the limit once more at a load average of 200, when the starved proxy closed connections late; polling each held dial every 20 ms had added to that load.
The dials now wait without polling, and the proxy accepts only as many connections as the limit leaves room for.

## Handoffs that aborted on a healthy cluster
Without its retry, the operator test with 1,024 shards failed on a busy machine: 753 shards did not complete the cutover in four attempts. All of them were fenced at once,
so the work inside the fixed 1 s fence grew with the shard count. A longer fence would break the 2 s bound. The driver now moves 64 shards at a time.

## Disk bytes per write
The first version summed `write_bytes` of `/proc/PID/io`, and reported up to 4 MB per write. With large folios the kernel counts the whole folio each time that it is dirtied:
a 4 KiB `pwrite` and `fdatasync` counted as 435 kB there, and as 4.3 kB at the device. `bench` reads the device's counter, which other processes can inflate.

## What the first sweep found
- A failed write of a blob file crashed a node inside Pebble.
- After an ordinary restart of two source replicas, the total table took new writes for lost commits and voided the verify, in 1 of 100 runs. It had read its head before the shard's cursor.
- One copy exceeded its step timeout on a VM with a load average of 200 on 8 cores. Its chunks kept arriving later than the workload's `tombstone_age` of 1 s. Nothing was changed for that.
