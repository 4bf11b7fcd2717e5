#!/usr/bin/env bash
# Splits one PostgreSQL table into 64 shards under plain SQL load, with PostgreSQL's own logical replication (native)
# or with tablesplit. Both get the same servers, rows and load. docs/postgresql.md has the method and the results.
#
# Usage: scripts/compare-postgresql.sh native|tablesplit
# Needs tablesplit and PostgreSQL 18 on PATH, and about 5 GB under $TMPDIR per million rows.
set -euo pipefail

system="${1:-}"
row_count="${ROW_COUNT:-3000000}"
copy_write_rate="${COPY_WRITE_RATE:-40000}"
read -ra write_rates <<<"${WRITE_RATES:-20000 40000 80000 160000}"
step_seconds="${STEP_SECONDS:-15}"
shard_count=64
writes_per_transaction=20
[[ "$system" == native || "$system" == tablesplit ]] || { echo "usage: $0 native|tablesplit" >&2; exit 2; }

directory="$(mktemp -d)"
load_pid=
clean_up() {
	[ -z "$load_pid" ] || kill "$load_pid" 2>/dev/null || true
	tablesplit cluster down --dir "$directory" >/dev/null 2>&1 || true
	rm -rf "$directory"
}
trap clean_up EXIT

run_sql() { psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --dbname "$1" "${@:2}"; }
get_time() { date +%s.%N; }
calculate() { awk "BEGIN { printf \"%.$1f\", $2 }"; }

# run_on_shards FUNCTION calls FUNCTION SHARD URL for all shards at once.
run_on_shards() {
	local pids=()
	for shard in "${!shard_urls[@]}"; do
		"$1" "$shard" "${shard_urls[shard]}" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
}

wait_for_condition() { run_sql "$1" --command "DO \$\$ BEGIN WHILE NOT ($2) LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END \$\$"; }

start_servers() {
	tablesplit cluster up --dir "$directory" --store postgresql --shards "$shard_count" >/dev/null
	if [ "$system" == native ]; then
		# It needs two slots and two workers per shard while it copies.
		for data_directory in "$directory"/postgresql/*/; do
			printf '%s\n' max_{replication_slots,wal_senders,worker_processes,logical_replication_workers,active_replication_origins}" = 160" \
				>>"$data_directory/postgresql.auto.conf"
		done
		tablesplit cluster down --dir "$directory" >/dev/null
		tablesplit cluster up --dir "$directory" >/dev/null
	fi
	export TABLESPLIT_CONFIG="$directory/cluster.yaml" PGPASSWORD
	PGPASSWORD="$(cat "$directory/postgresql-0.password")"
	mapfile -t urls < <(grep -o 'postgresql://.*' "$TABLESPLIT_CONFIG")
	source_url="${urls[0]}"
	shard_urls=("${urls[@]:1}")
}

# The rows average 750 bytes, and the sizes of the 100,000 accounts fall off like 1/rank.
load_rows() {
	run_sql "$source_url" <<-'SQL'
		CREATE FUNCTION make_row(id int8) RETURNS shipments LANGUAGE sql STABLE AS $$
		  SELECT id, floor(100000 ^ ((hashint8(id) & 1048575) / 1048576.0::float8))::int8, 'created', 'carrier-' || id % 12, 'origin-' || id % 200,
		    'destination-' || id % 199, 'RV' || id, 'pallet of mixed freight', id % 50000, now(), now(),
		    repeat(md5(id::text), 4 + (hashint8(id) & 31))
		$$;
	SQL
	run_on_shards insert_part
	run_sql "$source_url" --command "CREATE SEQUENCE new_id START $((row_count + 1)) INCREMENT 4" --command "VACUUM ANALYZE shipments" --command CHECKPOINT
	run_on_shards run_checkpoint
}

run_checkpoint() { run_sql "$2" --command CHECKPOINT; }

insert_part() {
	run_sql "$source_url" --command "INSERT INTO shipments SELECT (make_row(id)).*
		FROM generate_series($(($1 * row_count / shard_count + 1)), $((($1 + 1) * row_count / shard_count))) id"
}

# Each transaction has 15 updates, 1 delete and 4 inserts. 80% of the transactions change the newest 5% of the loaded rows.
write_load_script() {
	cat >"$directory/load.sql" <<-SQL
		\set id CASE WHEN random(1, 100) <= 80 THEN random($((row_count * 95 / 100)), $row_count) ELSE random(2000, $row_count) END
		\set old_id random(1, $row_count)
		\startpipeline
		UPDATE shipments SET status = 'in_transit', weight_grams = weight_grams + 1, updated_at = now()
		  WHERE shipment_id = ANY(ARRAY(SELECT :id::int8 - 101 * n FROM generate_series(0, 14) n));
		DELETE FROM shipments WHERE shipment_id = :old_id;
		INSERT INTO shipments SELECT (make_row(first + n)).* FROM nextval('new_id') first, generate_series(0, 3) n;
		\endpipeline
	SQL
}

# start_load RATE SECONDS
start_load() {
	pgbench --no-vacuum --protocol prepared --client 32 --jobs 4 --max-tries 5 --latency-limit 1000 --file "$directory/load.sql" \
		--rate $(($1 / writes_per_transaction)) --time "$2" "$source_url" >"$directory/load.log" 2>&1 &
	load_pid=$!
}

count_writes() { run_sql "$source_url" --command "SELECT (last_value - $row_count) / 4 * $writes_per_transaction FROM new_id"; }

prepare_native_shard() {
	run_sql "$source_url" --command "CREATE PUBLICATION shard_$1 FOR TABLE shipments WHERE (hashint8(account_id) & $((shard_count - 1)) = $1)"
	run_sql "$2" --file "$directory/table.sql" >/dev/null
}

copy_native_shard() {
	run_sql "$2" --command "SET client_min_messages = warning" \
		--command "CREATE SUBSCRIPTION shard_$1 CONNECTION '$source_url&password=$PGPASSWORD' PUBLICATION shard_$1 WITH (binary = true)"
	wait_for_condition "$2" "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel"
}

# A probe is one transaction with rows for every shard. The lag is the time until the last shard shows it.
wait_for_probe() {
	wait_for_condition "$2" "EXISTS (SELECT FROM shipments WHERE shipment_id = -$probe_number)"
	get_time >>"$directory/arrivals"
}

# measure_step RATE prints the rate served and the lag at the end of the step, while the load continues.
measure_step() {
	probe_number=$((${probe_number:-0} + 1))
	: >"$directory/arrivals"
	run_on_shards wait_for_probe &
	local waiter_pid=$! first_count start
	start_load "$1" $((step_seconds + 7))
	sleep 2
	first_count="$(count_writes)" start="$(get_time)"
	sleep "$step_seconds"
	served_rate="$(calculate 0 "($(count_writes) - $first_count) / ($(get_time) - $start)")"
	start="$(run_sql "$source_url" --command "INSERT INTO shipments (shipment_id, account_id) SELECT -$probe_number, generate_series(1, 2000)" \
		--command "SELECT extract(epoch FROM clock_timestamp())")"
	wait "$waiter_pid"
	lag="$(calculate 1 "$(sort -n "$directory/arrivals" | tail -1) - $start")"
	stop_load
	echo "$system: $1 writes/s offered, $served_rate served, lag $lag s"
}

stop_load() {
	kill "$load_pid" 2>/dev/null || true
	wait "$load_pid" || true
	load_pid=
}

digest_query="SELECT count(*), coalesce(sum(hashtext(s::text)), 0) FROM shipments s"
print_digest() { run_sql "$2" --command "$digest_query"; }

compare_rows() {
	probe_number=$((probe_number + 1))
	run_sql "$source_url" --command "INSERT INTO shipments (shipment_id, account_id) SELECT -$probe_number, generate_series(1, 2000)"
	run_on_shards wait_for_probe
	local expected actual
	expected="$(run_sql "$source_url" --command "$digest_query")"
	actual="$(run_on_shards print_digest | awk -F'|' '{ count += $1; sum += $2 } END { printf "%.0f|%.0f", count, sum }')"
	[ "$actual" == "$expected" ] || { echo "$system: the shards have count and hash $actual; expected $expected" >&2; exit 1; }
	echo "$system: the shards have the same ${expected%|*} rows as the source"
}

start_servers
load_rows
write_load_script
if [ "$system" == native ]; then
	pg_dump --schema-only --table shipments "$source_url" >"$directory/table.sql"
	run_on_shards prepare_native_shard
fi

start_load "$copy_write_rate" 86400
sleep 3
first_count="$(count_writes)" start="$(get_time)"
if [ "$system" == native ]; then
	run_on_shards copy_native_shard
else
	tablesplit start >/dev/null
	tablesplit wait --until copied >/dev/null 2>&1
fi
seconds="$(calculate 2 "$(get_time) - $start")"
echo "$system: copied $row_count rows in $seconds s, $(calculate 0 "$row_count / $seconds") rows/s," \
	"with $(calculate 0 "($(count_writes) - $first_count) / $seconds") of $copy_write_rate writes/s served"
if [ "$system" == tablesplit ]; then
	start="$(get_time)"
	tablesplit verify >/dev/null 2>&1
	echo "$system: verified in $(calculate 2 "$(get_time) - $start") s"
fi
stop_load

for rate in "${write_rates[@]}"; do
	measure_step "$rate"
	# A higher offer cannot raise the rate that is served within 5 s of lag.
	[ "$(calculate 0 "($lag <= 5 && $served_rate >= 0.9 * $rate)")" == 1 ] || break
done
compare_rows
