# A budget of cores for bulk work

## Problem
Bulk work paused while `/proc/loadavg` showed over 1.2 runnable threads per core ([priority.md](priority.md)). That
count includes other programs and cores that the node may not use, and each pause is a timer wake-up. On the source's own
host it left verify one of four slots although write p99 was under its target, which
[set the pace at 1.2 billion rows](full-size.md#the-runs).

## Design
A unit of bulk work holds one of a machine's *cores* beside its node's slot. A core is a lock on one byte of a file, so
it ends with its process.

| Question | Choice | Rejected |
|---|---|---|
| How a node waits | One goroutine per process tries all locks each millisecond | A blocking lock cannot be canceled, and waits for one holder while another core is free. Shared memory would raise `SIGBUS` on a full disk |
| A paused holder | Work runs anyway after 250 ms | |
| How many | A third of the cores while a node of the machine serves the application, and otherwise all | A share of the idle cores needs the machine's bulk use, which no node knows. Not built |
| A node with its own machine | No budget: its slots and its latency bound it | |
