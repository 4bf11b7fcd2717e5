# Framed TCP instead of gRPC

## Problem
Every write costs one request at its owner, and the target leaves 266 µs of CPU per write for all parties.

## Options
The prior measurement of server CPU per saturated request was 82 µs for gRPC unary, 45 µs for a gRPC stream and 12 µs for framed TCP.
gRPC was not built again. Framed TCP was chosen; the cost is about 900 lines and hand-written codecs, and other languages use the HTTP gateway.

## Decisions
- **Liveness by ping, not by request timeout.** A request may rightly take long (a write held at a fence, a wait for a stream), while a paused leader must be left within a second.
  A pool pings a server that has been silent for 200 ms with work in progress, and gives up at 700 ms. Silence is counted in monitor ticks, so a pause of the caller is not blamed on the server.
  A suspect address then fails new calls at once, so a stale leader hint costs nothing.
- **Streams and bodies of 256 KiB or more get their own connection.** TCP then does the flow control, and a chunk never delays a heartbeat.
- **Replies are queued and written by a goroutine started on demand.** The source's apply loop answers hundreds of connections per batch and cannot make those system calls itself.
- **The caller's name precedes TLS.** One proxy per node can then cut a single link in fault runs, without a hook in the product.

## Tried without gain: the caller writes its own request
The load generator uses 3.6 cores at 40,000 writes/s. Against a mock server, about 30% of that was system calls, one write and two reads per request on 300 separate
connections, and no other item stood out. Writing from the calling goroutine instead of starting one, together with a parent context per worker,
cost 81, 79 and 63 CPU-µs per write against 81, 78 and 62 before (pairs run at the same time on 4 shared cores, 12,000 writes/s each). It was not kept.

## Later changes
That comparison was too coarse. On a full machine the goroutine per write showed as scheduler time and thread wake-ups, so a caller now does write its own request,
without blocking, and four goroutines per server write all replies. Small reads and writes also bypass the scheduler's accounting of system calls. None of the three was measured by itself.

- **Connecting ahead.** When the streams started, 300 clients opened 2,700 connections within half a second, which stalled the generator for 15 to 30 ms several times.
  A client now connects to every node after its 16th write, and a connection's read buffer is 4 KiB instead of 32.
- **Compression between machines.** One TCP flow between the test VMs carried 35 to 240 MB/s, and capped both a Raft follower and a scan.
- **A silent server keeps its connection for 2 s.** Calls still fail over after 700 ms. Closing at that point made 23,260 TLS handshakes in one overloaded run.
