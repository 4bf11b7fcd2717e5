#!/usr/bin/env bash
# Splits one PostgreSQL table into 64 shards under plain SQL load, with PostgreSQL's own logical replication (native)
# or with tablesplit. Both get the same servers, rows and load. docs/postgresql-performance.md has the method and the results.
#
# With scans, it only times three ways to read a range of the table.
#
# Usage: scripts/compare-postgresql.sh native|tablesplit|scans
# Needs tablesplit, PostgreSQL 18 and pgbouncer on PATH, and about 5 GB under $TMPDIR per million rows.
set -euo pipefail

system="${1:-}"
row_count="${ROW_COUNT:-3000000}"
# With COPY_WRITE_RATE=0 the source has no client, so tablesplit does not pace the copy.
copy_write_rate="${COPY_WRITE_RATE:-40000}"
read -ra write_rates <<<"${WRITE_RATES-20000 40000 80000}"
step_seconds="${STEP_SECONDS:-15}"
# An empty cgroup, in which the source is limited to a quarter of the table's size, page cache included.
source_cgroup="${SOURCE_CGROUP:-}"
# HEAP_ORDER='random()' stores the rows out of key order.
heap_order="${HEAP_ORDER:-id}"
pooler_port="${POOLER_PORT:-15433}"
writes_per_script=5
[[ "$system" =~ ^(native|tablesplit|scans)$ ]] || { echo "usage: $0 native|tablesplit|scans" >&2; exit 2; }

# shellcheck source=scripts/postgresql-common.sh
source "$(dirname "$0")/postgresql-common.sh"
# Native replication needs a database per shard, and tablesplit has one with SHARD_LAYOUT=databases.
[ "$system" == native ] || shard_layout="${SHARD_LAYOUT:-schemas}"

# run_on_shards FUNCTION calls FUNCTION SHARD URL for all shards at once.
run_on_shards() {
	local pids=()
	for shard in "${!shard_urls[@]}"; do
		"$1" "$shard" "${shard_urls[shard]}" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

start_servers() {
	start_cluster
	if [ "$system" == native ]; then
		# It needs two slots and two workers per shard while it copies.
		for data_directory in "$directory"/postgresql/*/; do
			printf '%s\n' max_{replication_slots,wal_senders,worker_processes,logical_replication_workers,active_replication_origins}" = 160" \
				>>"$data_directory/postgresql.auto.conf"
		done
	fi
	local source_directory="$directory/postgresql/postgresql-source" server_pid pid
	[ -z "$source_cgroup" ] || echo "shared_buffers = 128MB" >>"$source_directory/postgresql.auto.conf"
	tablesplit cluster down --dir "$directory" >/dev/null
	tablesplit cluster up --dir "$directory" >/dev/null
	server_pid="$(head -1 "$source_directory/postmaster.pid")"
	for pid in "$server_pid" $(pgrep --parent "$server_pid"); do
		[ -z "$source_cgroup" ] || echo "$pid" >"$source_cgroup/cgroup.procs"
	done
	start_pooler "$pooler_port" "$(get_port "$source_url")" 64
}

# The rows average 750 bytes, and the sizes of the 100,000 accounts fall off like 1/rank.
load_rows() {
	local pids=()
	run_sql "$source_url" <<-'SQL'
		CREATE FUNCTION make_row(id int8) RETURNS shipments LANGUAGE sql STABLE AS $$
		  SELECT id, floor(100000 ^ ((hashint8(id) & 1048575) / 1048576.0::float8))::int8, 'created', 'carrier-' || id % 12, 'origin-' || id % 200,
		    'destination-' || id % 199, 'RV' || id, 'pallet of mixed freight', id % 50000, now(), now(),
		    repeat(md5(id::text), 4 + (hashint8(id) & 31))
		$$;
	SQL
	if [ "$heap_order" == id ]; then
		for part in $(seq 0 7); do
			insert_rows $((part * row_count / 8 + 1)) $(((part + 1) * row_count / 8)) &
			pids+=($!)
		done
		wait "${pids[@]}"
	else
		insert_rows 1 "$row_count"
	fi
	create_indexes "$source_url"
	run_sql "$source_url" --command "CREATE SEQUENCE new_id START $((row_count + 1))" --command "VACUUM ANALYZE shipments" --command CHECKPOINT
	run_on_shards run_checkpoint
}

run_checkpoint() { run_sql "$2" --command CHECKPOINT; }

insert_rows() {
	run_sql "$source_url" --command "INSERT INTO shipments SELECT (make_row(id)).*
		FROM (SELECT id FROM generate_series($1, $2) id ORDER BY $heap_order) ids"
}

# Each write is a transaction: 20% inserts, 75% updates and 5% deletes. 80% of the updates change the newest 5% of the rows.
write_load_script() {
	local update="\\set id random(CASE WHEN random(1, 5) > 1 THEN $((row_count * 95 / 100)) ELSE 1 END, $row_count)
		UPDATE shipments SET status = 'in_transit', updated_at = now() WHERE shipment_id = :id;"
	printf '%s\n' "$update" "$update" "$update" '\if random(1, 4) > 1' "$update" '\else' "\\set id random(1, $row_count)" \
		'DELETE FROM shipments WHERE shipment_id = :id;' '\endif' '\set account random_zipfian(1, 100000, 1.001)' \
		"INSERT INTO shipments VALUES (nextval('new_id'), :account, 'created', 'carrier-1', 'origin', 'destination',
		'RV' || lastval(), 'pallet of mixed freight', 1, now(), now(), '$(printf '%0608d' 0)');" >"$directory/load.sql"
}

# start_load RATE SECONDS
start_load() {
	pgbench --no-vacuum --protocol extended --client 300 --jobs 4 --latency-limit 1000 --file "$directory/load.sql" \
		--rate $(($1 / writes_per_script)) --time "$2" "$(replace_port "$source_url" "$pooler_port")" >"$directory/load.log" 2>&1 &
	load_pid=$! background_pids+=($!)
}

count_writes() { run_sql "$source_url" --command "SELECT (last_value - $row_count) * $writes_per_script FROM new_id"; }

prepare_native_shard() {
	run_sql "$source_url" --command "CREATE PUBLICATION shard_$1 FOR TABLE shipments WHERE (hashint8(account_id) & $((shard_count - 1)) = $1)"
	run_sql "$2" --file "$directory/table.sql" >/dev/null
}

copy_native_shard() {
	run_sql "$2" --command "SET client_min_messages = warning" \
		--command "CREATE SUBSCRIPTION shard_$1 CONNECTION '$source_url&password=$PGPASSWORD' PUBLICATION shard_$1 WITH (binary = true)"
	wait_for_condition "$2" "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel"
	create_indexes "$2"
}

# A probe is one transaction with rows for every shard. The lag is the time until the last shard shows it.
wait_for_probe() {
	wait_for_condition "$2" "EXISTS (SELECT FROM shipments WHERE shipment_id = -$probe_number)"
	get_time >>"$directory/arrivals"
}

# measure_step RATE prints the rate served, its CPU cost, and the lag at the end of the step, while the load continues.
measure_step() {
	probe_number=$((${probe_number:-0} + 1))
	: >"$directory/arrivals"
	run_on_shards wait_for_probe &
	local waiter_pid=$! first_count first_times write_count cpu_use start
	start_load "$1" $((step_seconds + 7))
	sleep 2
	first_times="$(read_split_cpu_seconds)" first_count="$(count_writes)" start="$(get_time)"
	sleep "$step_seconds"
	write_count=$(($(count_writes) - first_count))
	served_rate="$(calculate 0 "$write_count / ($(get_time) - $start)")"
	cpu_use="$(format_cpu_use "$first_times" "$(calculate 6 "$write_count / 1e6")" 0)"
	start="$(run_sql "$source_url" --command "INSERT INTO shipments (shipment_id, account_id) SELECT -$probe_number, generate_series(1, 2000)" \
		--command "SELECT extract(epoch FROM clock_timestamp())")"
	wait "$waiter_pid"
	lag="$(calculate 1 "$(sort -n "$directory/arrivals" | tail -1) - $start")"
	stop_load
	echo "$system: $1 writes/s offered, $served_rate served, lag $lag s, CPU µs per write of $cpu_use"
}

stop_load() {
	kill "$load_pid" 2>/dev/null || true
	wait "$load_pid" || true
	unset 'background_pids[-1]'
}

digest_query="SELECT count(*), coalesce(sum(hashtext(s::text)), 0) FROM shipments s"
print_digest() { run_sql "$2" --command "$digest_query"; }

compare_rows() {
	probe_number=$((${probe_number:-0} + 1))
	run_sql "$source_url" --command "INSERT INTO shipments (shipment_id, account_id) SELECT -$probe_number, generate_series(1, 2000)"
	run_on_shards wait_for_probe
	local expected actual
	expected="$(run_sql "$source_url" --command "$digest_query")"
	actual="$(run_on_shards print_digest | awk -F'|' '{ count += $1; sum += $2 } END { printf "%.0f|%.0f", count, sum }')"
	[ "$actual" == "$expected" ] || { echo "$system: the shards have count and hash $actual; expected $expected" >&2; exit 1; }
	echo "$system: the shards have the same ${expected%|*} rows as the source"
}

limit_source_memory() {
	local limit_file="$source_cgroup/memory.max"
	[ -f "$limit_file" ] || limit_file="$source_cgroup/memory.limit_in_bytes"
	run_sql "$source_url" --command "SELECT pg_total_relation_size('shipments') / 4" >"$limit_file"
}

# time_scan NAME SETTINGS CLAUSES
time_scan() {
	local start count
	start="$(get_time)"
	count="$(run_sql "$source_url" --command "SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0; $2" \
		--command "COPY (SELECT * FROM shipments WHERE $3) TO STDOUT" | wc -l)"
	echo "$1: $(calculate 0 "$count / ($(get_time) - $start)") rows/s"
}

compare_scans() {
	local rows=$((row_count / 32)) blocks keys
	blocks="$(run_sql "$source_url" --command "SELECT pg_relation_size('shipments') / 8192 / 32")"
	for part in 1 11 21; do
		keys="shipment_id BETWEEN $((part * rows)) AND $((part * rows + rows)) ORDER BY shipment_id, account_id"
		time_scan "index order" "SET enable_bitmapscan = off" "$keys"
		keys="shipment_id BETWEEN $((part * rows + rows)) AND $((part * rows + 2 * rows)) ORDER BY shipment_id, account_id"
		time_scan "bitmap and sort" "SET enable_indexscan = off; SET work_mem = '128MB'" "$keys"
		time_scan "physical order" "" "ctid BETWEEN '($(((part + 4) * blocks)),0)' AND '($(((part + 5) * blocks)),0)'"
	done
}

start_servers
load_rows
[ -z "$source_cgroup" ] || limit_source_memory
[ "$system" != scans ] || { compare_scans; exit; }
write_load_script
if [ "$system" == native ]; then
	pg_dump --schema-only --table shipments "$source_url" | grep -v '^CREATE INDEX' >"$directory/table.sql"
	run_on_shards prepare_native_shard
fi

((copy_write_rate == 0)) || start_load "$copy_write_rate" 86400
sleep 6
first_count="$(count_writes)" start="$(get_time)"
if [ "$system" == native ]; then
	run_on_shards copy_native_shard
else
	tablesplit start >/dev/null
	echo "$system: installed in $(calculate 2 "$(get_time) - $start") s"
	tablesplit wait --until copied >/dev/null 2>&1
fi
seconds="$(calculate 2 "$(get_time) - $start")"
echo "$system: copied $row_count rows in $seconds s, $(calculate 0 "$row_count / $seconds") rows/s," \
	"with $(calculate 0 "($(count_writes) - $first_count) / $seconds") of $copy_write_rate writes/s served"
if [ "$system" == tablesplit ]; then
	start="$(get_time)"
	tablesplit wait --until ready >/dev/null 2>&1
	echo "$system: verified $(calculate 2 "$(get_time) - $start") s later"
fi
((copy_write_rate == 0)) || stop_load

for rate in "${write_rates[@]}"; do
	measure_step "$rate"
	# A higher offer cannot raise the rate that is served within 5 s of lag.
	[ "$(calculate 0 "($lag <= 5 && $served_rate >= 0.9 * $rate)")" == 1 ] || break
done
compare_rows
