# Session state across connections

Testers found 23 ways in which a statement ran with another role, tenant or setting than its session's. Each came from one of
three assumptions: that a probe of any connection describes the whole session, that a pin on the source protects the shards,
and that a text's analysis can replace a reset. The invariants that replace them are beside `sessionState`.

## Values or statements

| Option | Result |
|---|---|
| Read the values after every change in a transaction | Rejected. A read of `pg_settings` takes about 1 ms, and `SET LOCAL` precedes each transaction under row-level security |
| Repeat every `set_config` | The old way. A volatile argument has another value on each side |
| Repeat constants, and read the values after anything else | Chosen |

Values that are read in a transaction are replayed as local, because no query shows whether a change will outlast it. So each
connection that may have changed the session commits, and is probed. The first merge ranked only the last observed change of
each name. The random sessions failed it within 13 seeds: a later local change hid the order of two earlier ones. The second
failed in 4 of 120 seeds, when a routine's `RESET` restored the value from before a logged `SET`, and so looked like no
change. The third failed 1 of 200: after a `RESET` under a later `SET LOCAL`, the server lists the default as a value
of the session.

The review proposed to ask for `current_schemas` and `to_regclass`. That answer is valid only on the source, while a setting
can change on a shard, and it is outdated once another session creates a schema. The probe instead reports the role, the
path and the temporary relations, and the planner resolves them in its catalog.

## The reset

The short reset could not be made exact: it has to be chosen before a replaced definition is known. It is deleted. These are
transactions a second for 32 pgbench clients on 4 connections for each of 2 shards, so that nearly each changes owners. The
servers, the proxy and pgbench shared 4 cores of a busy 32-core VM, so only the ratios mean anything.

| | Keyed reads | Keyed updates |
|---|---|---|
| Short reset | 13,200, 16,800, 15,600 | 8,200, 10,600, 8,600 |
| Full reset, alternating with the row above | 3,600, 4,200, 5,000 | 2,800, 4,100, 3,600 |
| Short reset, later | 15,900, 11,600, 25,200 | 8,400, 11,100, 8,300 |
| Full reset that keeps the proofs, alternating with the row above | 7,600, 8,200, 9,600 | 5,800, 5,300, 5,700 |

Nearly all of the loss was one effect of `RESET ALL`: it removes the fence's proof, and the check then runs its queries, which
took 200 µs of a 300 µs read. The other nine commands together took 40 µs. A suspended portal now carries the proofs across
`RESET ALL`. The first version forgot the proof for all shards, which a shard's triggers use, and updates stayed at 440 µs.

With 3 clients, whose connections do not change hands, reads were 8,900 to 13,800 before and 12,200 to 13,200 after. A
transaction that calls a function to set its tenant, and then reads by key, fell from 1,190 to 1,310 a second to 650 to 740.
The later rows also include other changes of the proxy, such as the check for writes before a connection is left.

## Not done

A backend cannot forget a custom setting, so another session reads `''` where a new one has none. Replacing the backend would
cost a login for each new client of an application with row-level security, and for each change of owner between sessions
that do and do not set the name. A pool for each set of names would avoid the second cost only. It would also stay inexact for
a transaction that has its connection before its first read.
