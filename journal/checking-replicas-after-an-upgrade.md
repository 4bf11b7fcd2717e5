# Finding a replica that an earlier release has damaged

## The problem

A replica that [lost writes in a replay](bugs/replay-of-wide-row-updates-loses-writes.md) has valid checksums and the right applied
index. `verify` finds it, but only after `start`, and cannot repair a write side.

## Options

| Option | Verdict |
|---|---|
| Reuse the comparison for replicas of the first release: outvoted means rebuilt | **Would erase the only intact copy.** The damage is deterministic, so two replicas that replay the same entries agree with each other. It also refuses requests for a whole scan, and rebuilds all of a node's groups, so two shard nodes with damage in different groups would wait for each other |
| Merge the replicas row by row, by version | A lost insert looks like a lost delete, and a later patch gives a stale row the current version. Not built |
| Check at each node's restart | Its peers can still be damaged afterwards, and so can the node itself if it returns to the earlier release |
| **Look for evidence against a replica once version 5 is active, and vote only among those without any** | Chosen |

There are two kinds of evidence. A wrapped offset stores unrelated bytes for each change that it loses, and those are almost never a
row of the right shard and schema, or a delta of an existing row. That needs no peer, so it also shows damage to all three replicas.
And a replica that has passed a version, and has an earlier one of that row, has lost a write.

A replica is discarded only if both others are without evidence and equal. One without evidence against it is kept even then, if it
has a row that they lack. Everything else is a problem in `status`, because a restore may take its rows from any peer.

## Cost

Each replica inspects itself and its successor, and is compared with that one: each is read four times, at the priority of a verify.
The table is read again only if something differs. The node serves meanwhile, so a damaged replica answers wrongly until it is found,
as it did before the upgrade. Refusing requests instead would be an outage of the length of a scan for every cluster.

Version 5 also voids the last verify, because only a comparison between tables shows what reached a sink from a damaged leader.

## What it cannot find

A damaged leader evaluates a later update on its stale row, and passes a row of up to 8 KiB to the followers as a hint. All three
then agree on a wrong row. The leader is still replaced, but that row stays.

## A broken fixture generator

`make fixture` on `d8dd9733` never ended, and grew until it was stopped. It made one command for each revision of the controller,
and a start skips billions of them. The archive was made with that test file corrected, and the release's product code unchanged.
