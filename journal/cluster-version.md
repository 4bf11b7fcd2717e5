# The cluster version

## Problem

The first release has no negotiation. Given a command with one more field, its row store answers "malformed" and goes on, and its controller ignores the field. Replicas of two releases would diverge silently.
It also lets a node with another schema start if no peer answers within a second. With its peers paused, a gateway with two swapped columns stored 20 of 20 rows swapped.
Any fix has to work against that release as it is.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| When the version rises | Recording each node's support in the controller's state: that is itself a new replicated field, and a node may have been downgraded since. Starting at 2 whenever the controller is empty: a rebuilt controller would cut off every old node | From live heartbeats. A node that is down blocks it, and one that has never run blocks it for 1.5 s |
| How a node learns it | From the controller alone: a follower could store a version 2 entry, be downgraded, and skip it. Closing all connections at the rise: that races with handshakes and fails calls | Also from a 14-byte frame that precedes the next frame on each connection |
| Refusing the old binary | A new file, which it would ignore | `format_version` of `identity.json`, and the handshake for an empty disk |
| Adding a field | Trailing optional fields: the protocol's state is nested in the index's manifest, and shard states are in lists. A non-canonical zero as the marker: the old decoder reads it as 0 | Ten 0xFF bytes, which overflow a varint, and a name. That costs about 20 bytes, so it does not suit a field of every row |
| Where the greeting goes | The hello's group or body, which the old server compares exactly | Its call id and method, which it ignores. An old server is asked for its routes instead |
| Confirming a new node's schema | The controller alone: a replica with a new disk would wait for it | Any node of another host. Controller and source nodes start unconfirmed, or a new cluster could not begin |

Stopping at an undecodable command makes one malformed proposal fatal to all three replicas, so the leader now decodes each proposal first.
For a compressed batch of 100 rows of 750 bytes that took 13 to 16 µs (three runs, on a loaded 32-core machine).

PostgreSQL's and OpenSearch's files depend on the server's version, so they are not archived. The test builds the first release and lets it write them.
It pauses the copy before the upgrade: a sink that needed any row again would never become complete.

## What remains

An old node cannot prove its schema to a new one. It is refused from version 2 on. An old Go client has read its schema from a node, and is not checked again.
