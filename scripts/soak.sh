#!/bin/sh
# Runs WORKLOAD (workloads/soak.yaml) with SEED (1), samples every node each INTERVAL (30) seconds, and prints
# the maximum of each quantity in both halves of the run. Time bounds are not judged.
# ACTIONS replaces the workload's fault actions: with "pause, partition" no process restarts, so a leak accumulates.
# The report, the output and samples.tsv go to REPORTS. BINARY is otherwise built. Needs Linux, curl and jq.
#
# `soak.sh summarize SAMPLES [PARTS]` prints only the maxima, also of a run in progress.
set -eu

# print_metrics NODE prints the node's gauges, each summed over its labels. A node that is down or paused has none.
print_metrics() {
	address=$(awk -v name="$1" '$(NF-1) == "name:" { current = $NF } current == name && $1 == "http_address:" { print $2 }' "$cluster/cluster.yaml")
	curl --silent --max-time 2 --header "Authorization: Bearer $(cat "$token_file")" "http://$address/metrics" | awk '
		{ name = $1; sub(/[{].*/, "", name); sub(/^tablesplit_/, "", name) }
		name ~ /^(process_(resident_memory_bytes|open_fds)|go_(goroutines|memstats_heap_alloc_bytes))$/ ||
		name ~ /^(rowstore_(tombstones|receipts)|search_(rows|tombstones|segments)|stream_(memory|spool)_bytes|replication_cache_bytes)$/ { sum[name] += $NF }
		END { for (name in sum) printf "%s %.0f\n", name, sum[name] }'
}

# print_disk_usage DATA_DIRECTORY LOG_FILE prints the allocated bytes by kind of file. Files may vanish meanwhile.
print_disk_usage() {
	(cd "$1" && du --block-size=1 --summarize raft/* rows/* index spool controller) 2>/dev/null |
		awk '$2 !~ /LOCK/ { sub("/", "_", $2); sub(/-[0-9]+$/, "", $2); sum[$2] += $1 } END { for (kind in sum) printf "disk_%s_bytes %.0f\n", kind, sum[kind] }'
	echo "log_file_bytes $(cat "${2%.log}".*log "${2%.log}"-*T*.log 2>/dev/null | wc -c)"
}

# sample_nodes ELAPSED_SECONDS prints lines of time, role, node, quantity and value.
sample_nodes() {
	token_file=$cluster/$(awk '$1 == "admin_token_file:" { print $2 }' "$cluster/cluster.yaml")
	jq --raw-output '.[] | "\(.name) \(.roles[0]) \(.data_directory) \(.log_file)"' "$cluster/nodes.json" |
		while read -r name role data_directory log_file; do
			{ print_metrics "$name"; print_disk_usage "$data_directory" "$log_file"; } |
				awk -v prefix="$1\t$role\t$name" '{ print prefix "\t" $1 "\t" $2 }'
		done
}

# summarize_samples SAMPLES PART_COUNT prints, for each quantity and role, the highest value of any node in each part of the run.
summarize_samples() {
	awk -v part_count="$2" -v duration="$(tail -n 1 "$1" | cut -f 1)" '
		{ key = $4 " " $2; part = int($1 * part_count / (duration + 1)); if ($5 > 0) keys[key]; if ($5 > maximum[key, part]) maximum[key, part] = $5 }
		END {
			for (key in keys) {
				is_size = sub(/_bytes /, "_bytes ", key)
				printf "%-48s", key
				for (part = 0; part < part_count; part++) printf is_size ? " %9.1f" : " %9d", maximum[key, part] / (is_size ? 1048576 : 1)
				print is_size ? " MiB" : ""
			}
		}' "$1" | sort
}

if [ "${1:-}" = summarize ]; then
	summarize_samples "$2" "${3:-2}"
	exit
fi

cd "$(dirname "$0")/.."
reports=${REPORTS:-$PWD/dist/soak}
scratch=$(mktemp -d)
mkdir -p "$reports"
binary=${BINARY:-$scratch/tablesplit}
[ -n "${BINARY:-}" ] || go build -o "$binary" ./cmd/tablesplit
sed "${ACTIONS:+s/^  actions:.*/  actions: [$ACTIONS]/}" "${WORKLOAD:-workloads/soak.yaml}" >"$reports/workload.yaml"

TMPDIR=$scratch "$binary" bench --workload "$reports/workload.yaml" --seed "${SEED:-1}" --ignore-time-bounds \
	--report "$reports/report.json" >"$reports/bench.log" 2>&1 &
bench_pid=$!
trap 'kill "$bench_pid"' INT TERM
start=$(date +%s)
while sleep "${INTERVAL:-30}" && kill -0 "$bench_pid" 2>/dev/null; do
	for cluster in "$scratch"/tablesplit-bench-*; do
		[ ! -f "$cluster/nodes.json" ] || sample_nodes $(($(date +%s) - start)) || true
	done
done >"$reports/samples.tsv"

status=0
wait "$bench_pid" || status=$?
summarize_samples "$reports/samples.tsv" 2
jq --raw-output '"valid: \(.valid): \(.operation_count) operations, \(.faults | length) faults, \(.anomaly_count) anomalies"' "$reports/report.json"
# The node logs of a run that is not valid stay in the scratch directory.
[ $status -ne 0 ] || rm -rf "$scratch"
exit $status
