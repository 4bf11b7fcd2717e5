# Journal

One file per key decision, with the options, numbers, failures and wrong guesses.

| File | Subject |
|---|---|
| [protocol.md](protocol.md) | One ordered history per shard, and one state machine for every store |
| [transport.md](transport.md) | Framed TCP instead of gRPC |
| [replication-recovery.md](replication-recovery.md) | Recovering from an empty or old disk (R12), and from a total power loss |
| [replication-cpu.md](replication-cpu.md) | The CPU cost of replication |
| [row-storage.md](row-storage.md) | Row storage |
| [search-index.md](search-index.md) | The search index's layout |
| [stream-reader.md](stream-reader.md) | The reader: one queue per sink, and batches on a common tick |
| [placement.md](placement.md) | Balancing leaders and readers by load |
| [backfill.md](backfill.md) | The copy: ranges, failures and pacing |
| [verify.md](verify.md) | Verify under load |
| [client-and-formats.md](client-and-formats.md) | Row formats, client retries, import and export |
| [postgresql.md](postgresql.md) | Positions, versions and the fence on PostgreSQL |
| [lost-commits.md](lost-commits.md) | PostgreSQL servers that come back without their last commits |
| [opensearch.md](opensearch.md) | OpenSearch without transactions |
| [review.md](review.md) | The code read against its libraries, and the unsafe defaults |
| [user-review.md](user-review.md) | The command line, transfers and the API, used from the documents |
| [independent-check.md](independent-check.md) | The promises, their evidence, and what the independent check found |
| [checker.md](checker.md) | The history checker |
| [simulation.md](simulation.md) | Simulating the real code in virtual time |
| [soak.md](soak.md) | Two hours of handoffs and faults |
| [memory-budget.md](memory-budget.md) | Keeping a node within its memory budget |
| [baseline.md](baseline.md) | The baseline |
| [speed.md](speed.md) | Speed of the whole split |
| [gains.md](gains.md) | The gain over the baseline, and of each change by itself |
| [priority.md](priority.md) | Keeping the copy out of the write latency |
| [overload.md](overload.md) | Why overload fed itself |
| [long-runs.md](long-runs.md) | Steady load and a cold cache |
| [scaling.md](scaling.md) | Separate machines: one history from several clients, and the bottlenecks |
| [liveness.md](liveness.md) | Lagging followers, slow and cold leaders, and a hot shard's log |
| [intermittent-tests.md](intermittent-tests.md) | Intermittent test failures and their causes |
| [bugs-backfill.md](bugs-backfill.md) | Bugs found in the copy, verify and the OpenSearch sink |
| [bugs-bench.md](bugs-bench.md) | Bugs found by the fault runs on real processes |
| [bugs-replication.md](bugs-replication.md) | Bugs in replication |
| [bugs-rowstore.md](bugs-rowstore.md) | Bugs in the row store |
| [bugs-stream.md](bugs-stream.md) | Bugs in the protocol state and the stream |
