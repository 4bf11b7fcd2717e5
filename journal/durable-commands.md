# Durable, fenced commands

## Problem

`start`, `abort` and `rebuild` were sequences of calls inside one RPC handler. Three failures followed, each reproduced with the built binary or in the simulation:

- A splitter that died, or a sink that was down, left the phase `idle` and a copy that showed deleted rows for ever.
- A splitter that was paused inside `abort` later emptied the index of the next split.
- `abort` read the ownership and then stopped the streams. A cutover between the two left a write side without a reverse stream.

## Design

The controller keeps each command as an `Operation` until it is complete, and the holder of the coordinator's lease performs its next step.
Each command has a generation. Each store keeps two, in `change.Lifecycle`: that of its last start or abort, which streams, chunks, patches and fences must reach,
and that of its last command, which a reset must exceed. An abort is decided by one commit at the total table, which a fence excludes and which excludes a fence.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a command reaches a store | As a `Reset` with an `Action` | A new method: five stores would each need a command kind and a call site for the same state change |
| How effects get their generation | `Topology.Generation`, stamped by the sender | A wrapper around each store hides its optional interfaces. A context value needs code in each store |
| One generation or two | Two | With one, a rebuild of one sink would restart all 65 readers and discard their spools |
| `Retain` and `ReleaseLog` | Judged by the store's mode | A generation adds nothing: a release is harmless exactly when the store is stopped |
| A slow reset on OpenSearch | The timeout of an attempt doubles, and a repeated reset is recognized | The earlier formula of 10 s plus 4 s per partition, in the splitter |
| PostgreSQL after an abort, which leaves no state to reject a paused process | Ask the controller while holding the lock that the removal takes | Keeping a table of generations: `abort` promises to leave nothing |

## Wrong guesses

- A refusal seemed to end a command. It does not: a delayed copy of the refused `Stop` can arrive after a rollback, and stop the total table under a running split.
  So a refusal is followed by `Cancel`, which uses up the generation in the same log.
- `Cancel` first had the command's own generation. A second coordinator could then not tell a cancelled rebuild from an applied one. Each command now reserves two generations.
- `start` was to wait for every sink. One dead search node would then block it, which it never did. A reader now starts a sink that missed it.
- The simulation's first rule, that no reset applies after its command has ended, failed in 5 of 1,554 seeds. An abort had replaced the rebuild, and was about to empty the same store. The rule now allows that case.
- A controller that is restored to a state before `start` left cut-over shards without a stream. Each splitter now compares it with the total table every 3 s, and repeats the lost command.
  The test for that failed in about half of its runs: a lost lease term can be 2^33 above the restored one, and each renewal added 1. A renewal now jumps too.
