# The memory budget

`internal/node/memory.go` divides a node's `memory`. Each figure is the peak RSS of a role in MiB, from one run of `tablesplit bench` on a VM with 8 AMD EPYC cores.

## Wide rows exceeded the default budget

`workloads/shapes/wide-rows.yaml` at 60,000 rows, which is what the VM's disk holds, with a budget of 2,048. The live Go heap of the stores was under 200, and their caches are fixed.
The rest was glibc: Pebble allocates blocks on any thread, and each thread's arena keeps its peak size.

| Allocator | Source | Shard | Cost |
|---|---|---|---|
| glibc's defaults | 2,129 | 1,992 | |
| Two arenas and fixed thresholds, by environment variables alone | 1,538 | 1,539 | On 32 cores, a verify of 4 million rows took 8.6 to 10.6 s instead of 4.9 to 5.5 s, waiting for the arenas' locks |
| Fixed thresholds, and `malloc_trim` while RSS is above 88% of the budget (chosen) | 1,842 | 1,833 | None below that level; not timed above it |
| No cgo, with Pebble's share added to the heap limit | 1,704 | 1,675 | |

The arena limit was in main from `ecab43d` to `29e50eb`. It had been timed only on 8 cores, where the VMs' noise hid its cost.

## The minimum was not honoured

With `memory: 128MiB`, every role but the controller and the gateway exceeded the budget. The executable alone maps 27 MiB, and most buffers had a fixed size. The changes:

- The first 128 MiB of a budget size no cache, and the minimum is 256MiB. The caches are then as large as they were at 128MiB, so the workloads that rely on cache misses keep their ratio.
- The Raft cache, the pending proposals, the write batches, the merge workspaces and a splitter's task count follow the budget. At 2GiB they are unchanged.
- The heap's lower limit had a constant 64 MiB for the runtime's overhead, which is now measured.
- Chunk buffers are pooled by size. In one pool, each grew to the size of the largest shard's chunk.

The reference workload at 5,000 writes/s, 500 reads/s and 25 searches/s:

| Budget | Rows | Source | Shard | Search | Splitter |
|---|---|---|---|---|---|
| 128, before | 1 million | 317 | 282 | 202 | 296 |
| 256, two arenas, four tasks | 1 million | 192 | 196 | 166 | 248 |
| | 3 million | 200 | 206 | 252 | 272 |
| The same without cgo | 3 million | 211 | 215 | 251 | 204 |
| 256, two arenas, two tasks | 3 million | 209 | 246 | 254 | 186 |
| 256, trimming, two tasks | 3 million | 229 | 255 | 268 | 186 |

## What still exceeds a budget of 256MiB

- **Mapped index pages.** A query or a scan maps pages faster than the node drops them, every 100 ms. They were half of a search node's peak, and the kernel can reclaim them.
- **Wide rows.** With rows of 32 KB, a shard node reached 300. Its largest part of the heap was the connections' write buffers, which do not follow the budget.
- **Overload.** At 10,000 writes/s the VM was saturated and writes timed out. A source node reached 275, and a search node, which then had two workspaces, 446.

## Mapped index pages exceed any budget

With 50 million narrow rows, a search node's index is about three times the default budget, and its resident set peaked at 2.66 GiB. With 20 million it was 1.62 GiB.
903ab29 measured every 10 ms, and made each query unmap the files that it had read while the node was above 35% of its budget. Single runs:

| | 20 million: peak (GiB) | 50 million: peak (GiB) | Search p99 at 50 million, one account and all (ms) |
|---|---|---|---|
| Before | 1.62 | 2.66 | 57, 103 |
| 903ab29 | 1.33, of which 0.68 mapped | 2.26, and 2.35 at 16% steal | 177, 692, and 92, 165 |

It was reverted. It missed the budget too, and a large index would always pay its cost, to unmap pages that stay in the page cache either way. That the excess at 50 million is mapped pages is inferred from the smaller run.
The fix was to read segments through a bounded cache instead of mapping them: see [search-scaling.md](search-scaling.md).

The budget is not derived from a cgroup's limit: several nodes may share one, and the page cache counts toward it.
