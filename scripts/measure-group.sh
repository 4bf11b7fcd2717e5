#!/bin/bash
# Measures a split of TABLES equal tables with the same rows and writes in total: the set-up, the CPU time per copied and
# per changed row, the idle cost, and the handoffs under load. It needs Linux, jq, and PostgreSQL's programs on PATH.
# DURATION=0 ends it after the copy and the idle period.
# usage: [TABLES=20] [SHARDS=64] [ROWS=4000000] [IDLE=0] [RATE=2000] [WARMUP=10] [DURATION=20] scripts/measure-group.sh [BINARY]
set -euo pipefail
binary=$(realpath "${1:-bin/tablesplit}")
table_count=${TABLES:-20} row_count=${ROWS:-4000000} duration=${DURATION:-20} warmup=${WARMUP:-10}
# RATE is in transactions per second. Each inserts a row into each of 5 tables, or 5 rows into the one table.
rate=${RATE:-2000} rows_per_transaction=5
directory=$(mktemp -d)
export TABLESPLIT_CONFIG=$directory/cluster.yaml
load_pid=''
stop_load() { [[ -z $load_pid ]] || kill $(cat "/proc/$load_pid/task/$load_pid/children") 2>/dev/null || true; }
trap 'stop_load; "$binary" cluster down --dir "$directory" >/dev/null 2>&1; rm -rf "$directory"' EXIT

tables=(shipments) members=''
for ((number = 1; number < table_count; number++)); do
	tables+=("child_$number") members+="{table: child_$number}, "
done
"$binary" cluster up --dir "$directory" --store postgresql --shards "${SHARDS:-64}" --shard-nodes "${SERVERS:-1}" >/dev/null
# The local servers get their group only through the file.
"$binary" cluster down --dir "$directory" >/dev/null
indentation=$(grep -A1 '^postgresql:' "$TABLESPLIT_CONFIG" | tail -1 | grep -o '^ *')
sed -i "/^postgresql:/a\\${indentation}colocated_tables: [$members]" "$TABLESPLIT_CONFIG"
"$binary" cluster up --dir "$directory" >/dev/null
PGPASSWORD=$(cat "$directory/postgresql-0.password")
export PGPASSWORD
source_url=$(grep -o -m1 'postgresql://[^ "]*/source[^ "]*' "$TABLESPLIT_CONFIG")
proxy_address=$(grep -m1 'sql_address:' "$TABLESPLIT_CONFIG" | grep -o '127[0-9.:]*')
proxy_url=$(sed "s|@[^/]*/|@$proxy_address/|" <<<"$source_url")

for table in "${tables[@]:1}"; do
	echo "CREATE TABLE $table (LIKE shipments INCLUDING ALL);"
done | psql -q "$source_url"
# Each of load_session_count sessions inserts one range of ids into every table.
load_session_count=8
range_length=$((row_count / table_count / load_session_count))
for ((session = 0; session < load_session_count; session++)); do
	for table in "${tables[@]}"; do
		echo "INSERT INTO $table (shipment_id, account_id, carrier, weight_grams) SELECT n, n % 100000, repeat('c', 100), 1" \
			"FROM generate_series($((session * range_length + 1)), $(((session + 1) * range_length))) n;"
	done | psql -q "$source_url" &
done
wait
psql -q "$source_url" -c 'VACUUM ANALYZE'
scripts=()
for ((first = 0; first < table_count; first += rows_per_transaction)); do
	{
		printf '\\set account random(1, 100000)\n\\set id random(1000000000, 1000000000000000000)\nBEGIN;\n'
		for ((index = first; index < first + rows_per_transaction; index++)); do
			echo "INSERT INTO ${tables[index % table_count]} (shipment_id, account_id, carrier, weight_grams)" \
				"VALUES (:id::int8 + $index, :account, repeat('c', 100), 1);"
		done
		echo 'COMMIT;'
	} >"$directory/$first.sql"
	scripts+=(-f "$directory/$first.sql")
done

# read_cpu_ticks PATTERN sums the CPU time of the nodes and servers whose name matches, with their child processes.
read_cpu_ticks() {
	for pid in $(jq -r --arg pattern "$1" '.. | objects | select(.pid and (.name | test($pattern))) | .pid' "$directory/nodes.json"); do
		for process in "$pid" $(cat "/proc/$pid/task/$pid/children"); do
			cat "/proc/$process/stat" 2>/dev/null || true
		done
	done | sed 's/.*) //' | awk '{ ticks += $12 + $13 + $14 + $15 } END { print ticks }'
}
# measure NAME ROW_COUNT COMMAND... prints the duration of a command, and the CPU time of the splitters and the servers.
measure() {
	local name=$1 rows=$2 start=$EPOCHREALTIME patterns=(splitter postgresql-source postgresql-shard) ticks=() index
	for index in 0 1 2; do ticks+=("$(read_cpu_ticks "${patterns[index]}")"); done
	"${@:3}" >"$directory/output" 2>&1 || { echo "$name failed: $(tail -3 "$directory/output")"; exit 1; }
	for index in 0 1 2; do ticks[index]=$(($(read_cpu_ticks "${patterns[index]}") - ticks[index])); done
	echo "$name $rows $start $EPOCHREALTIME ${ticks[*]}" | awk '{
		printf "%s: %.1f s; CPU s: splitters %.1f, source %.1f, shards %.1f", $1, $4 - $3, $5 / 100, $6 / 100, $7 / 100
		if ($2 > 0) printf "; %.1f CPU us per row", ($5 + $6 + $7) * 10000 / $2
		print "" }'
}
run_load() { pgbench -n -M prepared -c 32 -j 4 -R "$rate" -T "$1" "${scripts[@]}" "$proxy_url"; }

echo "$table_count tables"
stream_row_count=$((rate * rows_per_transaction * duration))
if ((duration > 0)); then
	run_load 3 >/dev/null
	measure without-split "$stream_row_count" run_load "$duration"
	row_count=$((row_count + rate * rows_per_transaction * (3 + duration)))
fi
measure start 0 "$binary" start
measure copy "$row_count" "$binary" wait --until ready
if ((${IDLE:-0} > 0)); then
	sleep 45 # The pools close the copy's sessions after 30 to 40 s.
	measure idle 0 sleep "$IDLE"
	for url in $(grep -o 'postgresql://[^ "/]*/' "$TABLESPLIT_CONFIG" | sort -u); do
		psql -At "${url}postgres" -c "SELECT datname || ': ' || count(*) || ' connections' FROM pg_stat_activity
			WHERE datname <> 'postgres' AND usename IS NOT NULL GROUP BY datname"
	done
fi
((duration > 0)) || exit 0
run_load "$warmup" >/dev/null
measure stream "$stream_row_count" run_load "$duration"
run_load 600 >/dev/null 2>"$directory/load-errors" &
load_pid=$!
for command in cutover rollback cutover; do
	sleep 3
	measure "$command" 0 timeout 60 "$binary" "$command"
	grep -o 'longest write stall.*' "$directory/output"
done
kill -0 "$load_pid" # This fails if the load has ended early.
stop_load
head -3 "$directory/load-errors"
wait "$load_pid" 2>/dev/null || true
load_pid=''
run_load "$warmup" >/dev/null
measure reverse-stream "$stream_row_count" run_load "$duration"
grep -E '^(number of transactions actually processed|latency average)' "$directory/output"
"$binary" verify 2>/dev/null | tail -1
