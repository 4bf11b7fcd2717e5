# Upgrades without mixed PostgreSQL clusters, and without versions 1 and 2

## Problem

A review counted about 1,600 lines that existed only so that `16ef26f` and `d7954b1` could run beside current nodes: 84
lines named a version and 31 format 1. They also bent the design. A metadata table could get no column, because a node of
an earlier release might still use it, and a new store was installed in format 1 until the version rose. Two
reproduced bugs came from the late conversion alone, and three known issues from mixed clusters.

## Options

| Question | Option | Verdict |
|---|---|---|
| When does a directory of version 1 or 2 reach version 3? | When the controller raises it, as before | Keeps every gate, for the time in which one node is down |
| | At the node's start | Chosen. Older nodes cannot connect, so nobody is left who could misread a new format |
| How does a PostgreSQL split keep out `f9125fb`? | A separate check in the greeting | A second mechanism |
| | Its nodes start at the newest version | Chosen. The existing cut-off and `identity.json` do the rest |
| When is the metadata converted? | In the background, while serving the old format | What we had: every statement knows both formats |
| | In one transaction before the first use | Chosen. It waits for a `pg_dump`, during which only the application's SQL runs |
| How is a running old gateway stopped, which needs no other node? | End its sessions | It reconnects, and keeps its cached binding |
| | A trigger on each metadata table | A cost on every batch for ever, and reads still pass |
| | Change its binding's fingerprint | Chosen. It then reads the format version again, and refuses with its own message |

The released fingerprint covers the secret prefix, the table's columns and every domain with a constraint that is not
validated. A new prefix would hide the markers in the slot, and the columns are the user's, so the conversion creates
such a domain. The fingerprint now has the format version, so the next format needs no such step.

Replacing the fence's triggers stays in the background. It locks the user's table, and one long write transaction would
otherwise stop the streams of an upgraded split.

## What went wrong

- Version 1 in `identity.json` had two more meanings: no peer has confirmed the layout, and a file that fails to open may
  be intact. Raising it at the start lost both. They are now the field `unconfirmed` and the absent checksum.
- We expected a restarted cluster to take writes with one shard node down. It does not, in any version since 2: a
  restarted replica must hear from both others. The manual says so now.
- Only `f9125fb` has the domains in its fingerprint. A gateway of the two earlier releases that is left running still reads
  rows, and `append_marker` refuses its writes. Renaming a column of `state` would stop the reads too, and was not tried.
- The compatibility tests drove the old clusters with the current Go client, which now refuses them. They use HTTP.
- `make fixture` had stopped working, unnoticed, because CI only compiles it. Its commands lacked the split's generation.
- `rowSpecificEpoch` stays. The Go client of `f9125fb` reads it, and rejects any other field in an error.
