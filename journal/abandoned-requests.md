# Abandoned requests and excess connections

## Abandoned requests

A paused gateway resumed and forwarded writes whose clients had left and had since written newer values: 30 of 40 in `TestPausedGatewayDropsAbandonedWrites` on the first release.
`net/http` cancels a request's context from a background read, which races with the handler. The same race existed in two more places:
an RPC server started calls before it read the cancellations behind them, and a client sent a retry before its expired timer had run.

| Option | Result |
|---|---|
| A deadline in the request | Needs clocks that agree, and HTTP clients that send it |
| Detecting a pause with a ticker | A heuristic with a threshold, and it misses a blocked read loop |
| Asking the kernel before acting (`POLLRDHUP`) | Chosen. It works beneath TLS and with unread bytes. 0 of 40 |

The server polls once for all calls that it has read, and reads on while input is waiting, up to 1,024 calls or 256 KiB.
A poll took 0.8 to 1.0 µs (three runs, on a loaded 32-core machine, before its two allocations were removed). Its effect on the write rate was not measured.
A pause between the check and the commit still leaves an unknown outcome. Only `If-Match` excludes that.

## Excess connections

With a limit of 1,024 descriptors and 1,200 clients for each source node, the first release lost the total table's quorum.
One cap on accepted connections would protect the files, but clients would then keep a restarted replica from reaching its peers.
So there are two: one before `accept`, and a lower one for clients after authentication, which can also name the cause.
Pebble's file cache allowed 16,384 files for each layer whatever the limit, and now has a share of it.
The logs' files and outgoing connections have a quarter of the limit, which is not enforced. `check` warns below 16,000.
