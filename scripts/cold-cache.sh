#!/bin/sh
# Runs WORKLOAD (workloads/cold-cache.yaml) on a local cluster whose nodes share one cgroup of CAP_MIB (2700) MiB, page cache included,
# with a budget of MEMORY (256MiB) each. It drops the whole machine's page cache after the preload. Time bounds are reported, not judged.
# The report and the output go to REPORTS. BINARY is otherwise built. Needs Linux, root and jq.
set -eu

cd "$(dirname "$0")/.."
reports=${REPORTS:-$PWD/dist/cold-cache}
scratch=$(mktemp -d)
mkdir -p "$reports"
binary=${BINARY:-$scratch/tablesplit}
[ -n "${BINARY:-}" ] || go build -o "$binary" ./cmd/tablesplit
cluster=$scratch/cluster

cgroup=/sys/fs/cgroup/tablesplit-$$ limit_file=memory.max
[ ! -d /sys/fs/cgroup/memory ] || cgroup=/sys/fs/cgroup/memory/tablesplit-$$ limit_file=memory.limit_in_bytes
mkdir "$cgroup"
trap '"$binary" cluster down --dir "$cluster" >/dev/null; cp -R "$cluster/logs" "$reports"; rm -rf "$scratch"; rmdir "$cgroup"' EXIT
trap 'exit 1' INT TERM
echo $((${CAP_MIB:-2700} * 1048576)) >"$cgroup/$limit_file"

"$binary" cluster up --dir "$cluster" >/dev/null
"$binary" cluster down --dir "$cluster" >/dev/null
sed -i "s/^memory:.*/memory: ${MEMORY:-256MiB}/; s/^log_limit:.*/log_limit: 256MiB/" "$cluster/cluster.yaml"
# The nodes inherit the cgroup, and the load generator stays outside it.
sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup" "$binary" cluster up --dir "$cluster" >/dev/null

: >"$reports/bench.log"
"$binary" bench --config "$cluster/cluster.yaml" --workload "${WORKLOAD:-workloads/cold-cache.yaml}" --ignore-time-bounds \
	--report "$reports/report.json" >>"$reports/bench.log" 2>&1 &
bench_pid=$!
while kill -0 "$bench_pid" 2>/dev/null && ! grep -q '^preloaded' "$reports/bench.log"; do sleep 0.2; done
sync
echo 1 >/proc/sys/vm/drop_caches

status=0
wait "$bench_pid" || status=$?
echo "$(du --summarize --block-size=1M "$cluster/data" | cut -f 1) MiB on disk, with a cap of ${CAP_MIB:-2700} MiB"
jq '{valid, anomaly_count, ready_rows_per_second, copy_seconds, verify_seconds, baseline_write_p99_ms, copy_write_p99_ms, copy_read_p99_ms,
	search_p99_ms, max_write_stall_seconds, max_lag_seconds, peak_rss_bytes_by_role, violations, missed_time_bounds}' "$reports/report.json"
exit $status
