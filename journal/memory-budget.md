# The memory budget

`internal/node/memory.go` divides a node's `memory`. The peaks below are RSS in MiB, on VMs with 8 AMD EPYC cores.

With `workloads/shapes/wide-rows.yaml` at 60,000 rows and a budget of 2,048, source and shard nodes reached 2,129 and 1,992 with a live Go heap under 200.
With glibc limited to two arenas and fixed thresholds, and no other change, they reached 1,538 and 1,539.
