# Lag and progress as the operator sees them

## Problem
Lag was the age of the oldest record that the reader had read and a sink lacked. A reader that cannot read, or does not run, has no such record, so every stopped stream showed 0 ms.
A restarted reader started again from 0. Searches and exports showed nothing.

## Options
| Option | Result |
|---|---|
| A time in each log record | Exact, but changes every log format and PostgreSQL's halted slot gives no record to take it from |
| Each splitter remembers what it saw | Lost when all restart, and nobody counts while all are down |
| Sinks count the time since their last batch | Needs heartbeat batches through 64 Raft groups on an idle table |
| **The controller stores when each lag began** | Chosen. It already polls the readers each second. It writes only when a start moves by a second, and every node has the result |

## Progress
The fraction counted a range as copied once its first key was, and 40,000 narrow rows are one range: 100% after the first throttled task.
It now counts whole ranges, of a second split into 500 that is made only if a pass has under 50 ranges and lasts over 0.5 s.
Interpolating in key space was rejected, because it is wrong for text and sparse keys. The sinks' row counts were rejected, because PostgreSQL's are late estimates.

## A silent write side
An idle log of the built-in store was probed every 2 s, and had 1 s to answer, so a log that was cut off showed a lag of 0
for 3 s. It is now probed every second, which doubles those calls, and the threshold is the 2 s below which every lag
shows as 0. A shorter time to answer would need no more calls, but would report lag whenever a machine is busy.
