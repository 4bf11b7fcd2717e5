#!/usr/bin/env bash
# Loads ROWS (4,000,000) rows into a local cluster, wipes one source replica, and prints how fast it is ready again.
#
# usage: rebuild-speed.sh EXECUTABLE
set -euo pipefail
executable=$1 directory=$(mktemp -d)
trap '"$executable" cluster down --dir "$directory" >&2; rm -rf "$directory"' EXIT
"$executable" cluster up --dir "$directory" >&2
printf 'rows: %s\nsearches_per_second: 0\nbaseline: 1s\nsteps: [{wait: 1s}]\n' "${ROWS:-4000000}" >"$directory/workload.yaml"
"$executable" bench --config "$directory/cluster.yaml" --workload "$directory/workload.yaml" \
	--report "$directory/report.json" --ignore-time-bounds >"$directory/bench.log" 2>&1

read -r pid data_directory < <(jq -r '.[] | select(.name == "source-2") | "\(.pid) \(.data_directory)"' "$directory/nodes.json")
address=$(awk '$NF == "source-2" { found = 1 } found && $1 == "http_address:" { print $2; exit }' "$directory/cluster.yaml")
kill -KILL "$pid"
sleep 1
find "$data_directory" -mindepth 1 -delete
start=$(date +%s.%N)
"$executable" cluster up --dir "$directory" >&2 &
until curl -sf -o /dev/null -H "Authorization: Bearer $(cat "$directory/admin.token")" "http://$address/readyz"; do sleep 0.1; done
du -sb "$data_directory/rows/live" | awk -v start="$start" -v end="$(date +%s.%N)" \
	'{ printf "%.0f MB in %.1f s: %.0f MB/s\n", $1 / 1e6, end - start, $1 / 1e6 / (end - start) }'
wait
