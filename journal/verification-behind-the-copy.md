# Verification behind the copy

## Problem
A verify after the copy adds its duration to the copy's, and reads every copy from disk again. At 16ef26f, on 12 hosts with the source capped, the copy took 39 s and the verify 127 s.
[backfill.md](backfill.md) and [scaling.md](scaling.md) had rejected an overlap, on the guess that one latency budget limits both. On separate hosts it does not: the copy loads the source's followers, and only verify loads its leader.

## Design
| Part | Choice | Rejected |
|---|---|---|
| What is compared | The unchanged verify task, for each range that every sink holds. The copy supplies only keys at which to split | Fingerprints from the copy's scan: they would save one follower read, but a row that the scan skipped would pass |
| Progress | A range set and the findings in the controller, every 2 s | In each sink: 73 commits per range, and a new format on three back ends |
| Fencing | A checkpoint names the generation, the last command and the coordinator's term | The generation alone: only the running coordinator knows whether an unsaved range was copied again |
| A refill (R13) | A copy task for a range that was read voids the whole verification first | Removing that range: the counts cannot be split by range |
| After a void result | `wait --until ready` starts a new one | Always starting one: each `migrate` or recovery would read nine copies unasked |
| An unreadable replica | Its ranges are deferred, one probes it at a time, and the copy continues | Verifying inside the copy's task: one dead follower would stop the copy |

## Gain
12 hosts of 8 cores, the source capped at 3 GiB, 10 million reference rows and 10,000 writes/s. One run repeated `copy, verify, abort` with a test build that changed the setting each time, before the changes of [copy-speed.md](copy-speed.md).
Every verification passed; `bench`'s own final comparison was cut short. Single hosts lost up to 4 cores to other VMs.

| Verification | Start to ready, s | Of that, after the copy |
|---|---|---|
| After the copy | 22.8, 22.7, 32.6 | 7.2, 6.5, 8.9 |
| Behind the copy | 20.8, 20.8, 24.8 | 3.3, 3.1, 5.1 |

That is 9% by itself on so short a copy, whose first ranges were durable only after 10 s. The full verify, at 1.2 to 1.6 million rows/s here, owes its speed to [admission](admission.md) and its reads, and nothing to this change.

In the first split behind the copy, the source's leader read 4.7 GB from disk, lookups included, which is the table once. **Each follower read 6.2 GB, and not the table once.**
A cold scan bypasses the page cache, so a follower reads the half that it scanned again. PostgreSQL and a source that fits in memory still have those pages.

## Wrong guesses
- **A failed range can wait for the end of the copy.** A task reads 219 replicas, and on noisy hosts the first nine tasks all failed on one that was briefly behind. A task now repeats that read, and deferred ranges are retried during the copy.
  Otherwise the gaps would also grow the checkpoint, which every node receives.
- **10 s is a good timeout.** While the leader admitted no work, 22 tasks timed out there after they had read every other replica. These tasks now get 90 s.
- **More tasks help a large cluster.** On 48 workers with narrow rows, 47 tasks gave 1.15 million rows/s and 16 gave 1.05 million, on different leader hosts, while a task went from 6 to 14 s. The leader's 1.05 µs per row is the limit. 4feb7d5 was reverted.
- **A follower can compare before it has applied a chunk.** 546391d added a check for that. Every streaming read already had it, and it was removed again.

## At 1.2 billion rows
These came from reading the code for 5,600 copy ranges and 9,000 verify ranges. Each has a test with simulated sizes.

- The bit-reversed order of a full verify made its progress up to 4,500 ranges. Sixteen sections, each in key order, keep it at 16.
- PostgreSQL samples 32 blocks per range for the split points, and the copy gave that 20 s at every attempt. The timeout now grows by a second per GiB.
- Left open: a sink that fails again and again gets one gap in its copied set each time, until the next pass. That is about 35 B per gap and shard in its state.

## An unreachable replica
A task once needed all 219 replicas. One destroyed host therefore stopped the verification until it was drained, and the
copy, no longer held back, [overran the sinks](full-size.md#the-failed-attempt). A task now ends without an unreachable
replica if the others have no difference, and the range is *pending*. A later task reads one follower of the source and
only the replicas that were not read, so the source's leader reads each range once.

| Question | Choice | Rejected |
|---|---|---|
| What a pending range records | The replicas that were read | The missing one: its replacement has another name |
| Where | In the coordinator's memory, so a checkpoint has only complete ranges | In the checkpoint, which every node receives, and which the previous release would take for verified |
| A difference, in either task | Every replica is read in one task | Judging it from a part: only a majority of the owner's replicas shows that the reference is the wrong one |
| The reference of the later task | A replica that was read | Any follower: the replacement would be compared with nothing |

The replacement is not read for the ranges that were verified before the loss. This ran only in simulated tests.

## 458,021 copied rows of 300,000
The estimate of an earlier coordinator's rows was taken again at each new split of the table, as the sinks' fraction less the rows of finished tasks. Chunks of running tasks then counted twice.
On PostgreSQL with 64 shards it gave 488,535 with no recopied row. It now uses only what the sinks held before the first task.

The same series found that `abort` and then `start` could hang on PostgreSQL: a reader whose node had run no statement in between kept the old message prefix, and ignored every marker.
