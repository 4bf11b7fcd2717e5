# Bugs in the protocol state and the stream

| Bug | Found by | Cause | Fix and test |
|---|---|---|---|
| A delayed repair could mark an empty range as copied, so that its rows read as "not found" | Review | On an idle table `Reset{Discard}` cannot raise the floor, so a patch that was compared before the discard was still admitted | `Patch.Completed` counts only for a stale shard, and a reset without discard leaves a shard that chunks are filling alone. `TestDelayedPatchDoesNotCompleteDiscardedRows` |
| A shard store that had lost all its replicas became the write side, empty, when it joined the total table's log | Review | `Join` assumed that a store to which the shard was released still has the fence | `Join` returns `Halted`. `TestNewOwnerOpensOnlyAfterTheFence` |
| A record of an unknown kind lifted a fence | Review | `IsHandoff` is true for every kind from `RecordFence` up, and the decoder accepted any byte | The decoder rejects it. `TestRecordOfUnknownKindIsRejected` |
| A sink's cursor could cover a change that it had not applied | Design of the coalescer, before it was written | The rule was "never coalesce across a handoff record". But a sink also stops inside a batch, at the first record of an epoch whose `Release` is in the other log. An earlier change that had been dropped in favour of one after that point was then missing | That record is a barrier too. `TestCoalescingPreservesTheStateWhereverASinkCanStop` |
