# One wake-up for many client connections

## Problem
On a machine that other work kept saturated, a write cost 176 µs before a cutover and 199 µs after it. On an idle machine the same code costs 220 to 290 and 330 to 360.
The difference is not work but wake-ups and cold caches. 300 clients send 44,000 requests/s, and the Go runtime wakes a thread for nearly each.

## Options
| Option | Result |
|---|---|
| Readers sleep until the next replication round | Not built. The runtime's epoll instance is edge-triggered, so it wakes a thread whether or not a goroutine waits |
| `SO_RCVLOWAT`, and a read of every connection per round | Not built. 100,000 empty reads per second and node |
| **A second epoll instance that is read once per millisecond while 64 connections are active** | Built |

A first draft armed the nested instance with `EPOLLONESHOT`. That disarms only in an `epoll_wait` on that instance, which nobody calls.
The threshold counts connections. By requests, one client that waits for each answer would have paid 1 ms for each.

## Result
`workloads/write-cost.yaml` with waits of 8 s, one 32-core VM, three alternating pairs. The host withheld 1 to 7 cores.

| | Before | After |
|---|---|---|
| Source nodes' CPU seconds before the cutover | 39.8, 32.3, 40.0 | 34.2, 27.2, 34.4 |
| µs per write before the cutover | 293, 216, 271 | 253, 202, 256 |
| µs per write after it | 363, 326, 352 | 354, 319, 352 |
| Median write before the cutover, ms | 12.3, 5.0, 8.8 | 7.5, 5.8, 9.1 |

The source nodes save about 15% in each pair, but all ranges overlap, so the gain is not proven. It was kept at first because the source's leader is the one process that cannot be scaled out.
It costs a write about 0.5 ms.

## Wrong guess
The shard nodes were expected to gain most, since each is idle between requests. They gain 1 to 5%. Their cost is per group and round: 64 groups make an entry for every two or three writes.

## Removed
The poller is commit c8e4edc, and was reverted. Under the race detector `TestStalledServerDropsAbandonedCalls` hung once: a request lay unread while the poller waited.
The likely cause is a lost wake-up. Arming the nested instance wakes nobody if its entry is still on the ready list, which only an `epoll_wait` clears.
In a cluster the next packet of any client ends such a wait, so no run showed it. One more check after arming would fix it, but a gain that is not proven does not pay for that risk.
The figures of fd6f272, 22b3b12, ad1536c and d98086f were measured with the poller.
