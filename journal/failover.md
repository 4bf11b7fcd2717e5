# Failover after a crash, and the start after a power loss

## Problem
Killing a leader at 40,000 writes/s cost 0.5 s. The target was 0.25 s with the same 500 ms timeout for silence.

Node logs and the followers' counters gave the parts: 110 to 240 ms until the dead process's sockets closed, up to 150 ms until a ping failed,
50 to 150 ms until the right follower campaigned, and then the clients' backoff. The first part was the surprise. Linux frees a process's memory
before it closes its files, so a killed node is silent, not refusing, for about 0.1 s per GiB.

## Changes
One 8-core AMD EPYC VM with all nodes and the clients, before a split. Each figure is the longest write after one kill, in ms.
The second VM was disturbed during the first three kills of its middle row.

| Code, cumulative | First VM | Second VM |
|---|---|---|
| 16ef26f | 968, 840, 473, 780, 748 | |
| A call held open to the leader; the first voter campaigns at once, and so does one that must refuse it | 382, 260, 184, 317, 289 | |
| A client's waiting calls wake when one finds the leader | 267, 435, 319, 640, 246 | 784, 629, 661, 248, 210 |
| A helper process shares the memory, so the sockets close first | | 136, 86, 96, 139, 295; 121, 88, 64, 90, 58 |

The client's change shows no gain in these runs. It stays because it ends the half second of backoff after a longer outage; that was not measured by itself.

On 32 cores through a split, three runs each, alternately:

| Killed | 16ef26f | With these changes |
|---|---|---|
| The source's leader | 449, 415, 354 | 55, 35, **754** |
| A shard node | 390, 436, 367 | 59, 65, 58 |

The 754 ms has no log. The likely cause is a message of the dead leader that arrived after the news of its exit, which makes a follower ignore
the election. Such messages are now dropped; the run was not repeated.

On three separate VMs, without the helper, the longest write fell from 1.06 to 1.13 s to between 0.44 and 1.34 s in eight kills.
Their tunnels carry little more than the load, so the backlog drains slowly. The helper was not measured there.

Not built: a shorter timeout while writes are in flight, which is a shorter timeout for silence; and huge pages for the heap, which only divide the delay.

## A power loss of all nodes
Nothing was changed for this but the client's wake-up. Every process was killed, the page caches were dropped, and all started 3 s later.
Unsynced writes were not undone. The figures are seconds from the start until the backlog was served.

| Setting | Seconds |
|---|---|
| Three source hosts, five workers, three client machines, the load of `check/hosts-power-loss.yaml`: before and after the cutover | 4.1 and 4.6. The first writes were served after 1 and 2 s |
| The same with one client machine, which lost 40% of its CPU to steal | 11 and 14 until the first writes. The nodes were idle after 3 s, while its tunnel dropped packets |
| Three hosts before a split, without the wake-up | 5.1, 4.8, 5.5 |
| Everything on one 8-core VM | 7 to 20, and 8 to over 20 at 16ef26f. The first writes were served after 2 s |

The backlog drains at the spare capacity, so the cheaper write counts most. `bench` holds 150,000 waiting writes and counts further ones as not served:
50,951 in the first row. With `kill` of all nodes on 32 cores, the longest write rose from 3.1 to 4.2 s at 16ef26f to 4.6 to 5.2 s. That was not analyzed.
A table now also waits for the other side's replay (R13).
