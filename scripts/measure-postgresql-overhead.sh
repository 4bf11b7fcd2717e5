#!/usr/bin/env bash
# Measures what a split costs the application: the peak rate of single-row transactions, and their WAL, on a server of
# the split and on a clone of it without tablesplit, alternately. docs/postgresql-performance.md has the results.
#
# Usage: scripts/measure-postgresql-overhead.sh [idle] [streaming] [fenced] [shard]
# Needs Linux, and tablesplit, PostgreSQL 18 and pgbouncer on PATH.
set -euo pipefail
# shellcheck source=scripts/postgresql-common.sh
source "$(dirname "$0")/postgresql-common.sh"

shard_layout=schemas
phases=" ${*:-idle streaming fenced shard} "
run_count="${RUN_COUNT:-3}"
slice_count="${SLICE_COUNT:-3}"
slice_seconds="${SLICE_SECONDS:-2}"
# The measured server has these cores to itself.
server_cores="${SERVER_CORES:-2}"
shards_per_server="${SHARDS_PER_SERVER:-8}"
# PREPARED=1 replaces the 300 pooled clients with 32 direct ones that prepare their statements.
is_prepared="${PREPARED:-0}"
# ROUTED=1 sends check_key with each statement to the server of the split, as pgroute's RunBatch does.
# The phase fenced always does, because the source then refuses other writes.
is_routed="${ROUTED:-0}"
# This many rows in 10,000 have a TOAST value.
toast_rate="${TOAST_RATE:-0}"
rows_per_account=2000
taskset --cpu-list --pid "$server_cores-$(($(nproc) - 1))" $$ >/dev/null

shard_expression="('x' || left(encode(sha256(account::text::bytea), 'hex'), 8))::bit(32)::int8 % $shard_count"

# The accounts cover all shards but one, whose cutover leaves the source fenced and with the whole load.
load_rows() {
	IFS='|' read -r canary_shard account_count < <(run_sql "$source_url" --command \
		"SELECT $shard_expression, min(account) FROM generate_series(0, 9999) account GROUP BY 1 ORDER BY 2 DESC LIMIT 1")
	run_sql "$source_url" <<-SQL
		INSERT INTO shipments SELECT n * $account_count + account, account, 'created', 'carrier-' || n % 12, 'origin',
		  'destination', 'RV' || n * $account_count + account, 'pallet of mixed freight', n, now(), now(),
		  CASE WHEN random() * 10000 >= $toast_rate THEN repeat(md5(n::text), 19)
		    ELSE (SELECT string_agg(md5((n + part)::text), '') FROM generate_series(1, 125) part) END
		FROM generate_series(1, $rows_per_account) n, generate_series(0, $account_count - 1) account;
	SQL
	create_indexes "$source_url"
	run_sql "$source_url" --command "VACUUM ANALYZE shipments"
}

# get_metadata_schema TABLE prints the name of that table's metadata schema on the server of server_url.
get_metadata_schema() {
	run_sql "$server_url" --command "SELECT pubname FROM pg_publication_tables WHERE schemaname || '.' || tablename = '$1'"
}

# write_load_script FILE TABLE ACCOUNT_EXPRESSION IS_ROUTED writes 20 transactions: 4 inserts, 15 updates and a delete.
# The accounts' shares fall off like 1/rank, and 80% of the updates change an account's newest 5% of rows.
write_load_script() {
	local statement step metadata
	metadata="$(get_metadata_schema "$2")"
	for step in $(seq 20); do
		if ((step == 20)); then
			statement="DELETE FROM $2 WHERE shipment_id = :id AND account_id = :account;"
		elif ((step % 5 == 4)); then
			printf '%s\n' "\\set account $3" '\set id random(1000000000, 1000000000000000000)'
			statement="INSERT INTO $2 VALUES (:id, :account, 'created', 'carrier-1', 'origin', 'destination',
				'RV' || :id, 'pallet of mixed freight', 1, now(), now(), '$(printf '%0608d' 0)');"
		else
			printf '%s\n' "\\set account $3" "\\set id :account + $account_count * random( \\" \
				"CASE WHEN random(1, 5) > 1 THEN $((rows_per_account * 95 / 100)) ELSE 1 END, $rows_per_account)"
			statement="UPDATE $2 SET status = 'in_transit', updated_at = now()
				WHERE shipment_id = :id AND account_id = :account;"
		fi
		if (($4)); then
			printf '%s\n' '\startpipeline' "SELECT $metadata.check_key(:account);" "$statement" '\endpipeline'
		else
			echo "$statement"
		fi
	done >"$1"
}

# start_clone starts a copy of the server of server_url, and removes tablesplit from it.
start_clone() {
	local table metadata
	clone_directory="$directory/clone"
	rm -rf "$clone_directory"
	install -d -m 700 -o "$server_user" "$clone_directory"
	"${as_server_user[@]}" pg_basebackup --dbname "$server_url" --pgdata "$clone_directory/data" --checkpoint fast
	"${as_server_user[@]}" postgres -D "$clone_directory/data" -p "$clone_port" 2>"$clone_directory/log" &
	background_pids+=($!)
	until pg_isready --quiet --host 127.0.0.1 --port "$clone_port"; do kill -0 $! && sleep 0.1; done
	for table in "${tables[@]}"; do
		metadata="$(get_metadata_schema "$table")"
		run_sql "$(replace_port "$server_url" "$clone_port")" --command "SET client_min_messages = warning;
			DROP PUBLICATION $metadata; DROP SCHEMA $metadata CASCADE; ALTER TABLE $table REPLICA IDENTITY DEFAULT"
	done
}

# pin_server URL CPU_LIST
pin_server() {
	local server_pid pid
	server_pid="$(run_sql "$1" --command "SELECT split_part(pg_read_file('postmaster.pid'), E'\n', 1)")"
	for pid in "$server_pid" $(pgrep --parent "$server_pid"); do
		taskset --cpu-list --pid "$2" "$pid" >/dev/null 2>&1 || true # A backend may have exited.
	done
}

# run_load SERVER_PORT POOLER_PORT IS_ROUTED SECONDS prints the transactions per second and the WAL bytes of each.
# The time ends when the server has decoded them all, so that a WAL sender without CPU time does not look cheap.
run_load() {
	local url first_lsn last_lsn load_end index pids=() table_count=${#tables[@]}
	local port=$2 client_count=300 protocol=extended
	((is_prepared == 0)) || port=$1 client_count=32 protocol=prepared
	url="$(replace_port "$server_url" "$1")"
	first_lsn="$(run_sql "$url" --command "SELECT pg_current_wal_lsn() - '0/0'")"
	for index in "${!tables[@]}"; do
		pgbench --no-vacuum --protocol "$protocol" --client $(((client_count + index) / table_count)) --time "$4" \
			--jobs $((1 + 1 / table_count)) --file "$directory/load-$index-$3.sql" \
			"$(replace_port "$server_url" "$port")" >"$clone_directory/load-$index.log" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid"; done
	load_end="$(get_time)"
	last_lsn="$(run_sql "$url" --command "SELECT pg_current_wal_flush_lsn() - '0/0'")"
	wait_for_condition "$url" "SELECT bool_and(sent_lsn - '0/0' >= $last_lsn) IS NOT FALSE FROM pg_stat_replication"
	awk -v share="$(calculate 4 "$4 / ($4 + $(get_time) - $load_end)")" -v bytes=$((last_lsn - first_lsn)) '
		/actually processed/ { count += 20 * $NF } /^tps/ { rate += 20 * $3 }
		END { printf "%.0f %.0f\n", rate * share, bytes / count }' "$clone_directory"/load-*.log
}

# read_cpu_times URL prints the CPU nanoseconds of the server's WAL senders, and of all processes but tablesplit's.
read_cpu_times() {
	run_sql "$1" --field-separator ' ' --command "SELECT sum(time) FILTER (WHERE backend_type = 'walsender'),
		sum(time) FILTER (WHERE application_name NOT LIKE 'tablesplit_%') FROM pg_stat_activity,
		CAST(split_part(pg_read_file('/proc/' || pid || '/schedstat', true), ' ', 1) AS int8) process(time)"
}

compute_means() { awk '{ rate += $1; bytes += $2 } END { printf "%.0f %.0f\n", rate / NR, bytes / NR }' "$1"; }

# measure_server NAME compares the server of server_url with its clone. account_expressions has one entry per table.
measure_server() {
	local port first_times plain_rate plain_bytes rate bytes load_end index
	port="$(get_port "$server_url")"
	for index in "${!tables[@]}"; do
		write_load_script "$directory/load-$index-0.sql" "${tables[index]}" "${account_expressions[index]}" 0
		write_load_script "$directory/load-$index-1.sql" "${tables[index]}" "${account_expressions[index]}" 1
	done
	# Full-page images would hide a difference in the WAL, and a checkpoint or a vacuum would hit only one of a pair.
	printf 'ALTER SYSTEM SET %s;\n' 'full_page_writes = off' 'autovacuum = off' | run_sql "$server_url"
	run_sql "$server_url" --command "SELECT pg_reload_conf()" >/dev/null
	start_clone
	start_pooler $((clone_port + 1)) "$clone_port" 32
	start_pooler $((clone_port + 2)) "$port" 32
	pin_server "$server_url" "0-$((server_cores - 1))"
	pin_server "$(replace_port "$server_url" "$clone_port")" "0-$((server_cores - 1))"
	for run in $(seq 0 "$run_count"); do
		# A machine's speed drifts within seconds, so each run alternates too. Run 0 is the warm-up.
		((run != 1)) || first_times="$(read_cpu_times "$server_url")"
		rm -f "$directory"/{plain,split}.txt
		for _ in $(seq $((run ? slice_count : 1))); do
			run_load "$clone_port" $((clone_port + 1)) 0 "$slice_seconds" >>"$directory/plain.txt"
			run_load "$port" $((clone_port + 2)) "$is_routed" "$slice_seconds" >>"$directory/split.txt"
		done
		read -r plain_rate plain_bytes < <(compute_means "$directory/plain.txt")
		read -r rate bytes < <(compute_means "$directory/split.txt")
		load_end="$(get_time)"
		tablesplit wait --until caught-up >/dev/null 2>&1
		((run == 0)) || echo "$1: $rate of $plain_rate transactions/s ($(calculate 2 "$rate / $plain_rate")), $bytes of" \
			"$plain_bytes WAL bytes ($(calculate 2 "$bytes / $plain_bytes")), caught up in $(calculate 1 "$(get_time) - $load_end") s"
	done
	((is_prepared)) || echo "$first_times $(read_cpu_times "$server_url")" | awk -v name="$1" '{
		printf "%s: WAL senders add %.1f%% to the CPU time\n", name, 100 * ($3 - $1) / ($4 - $2) }'
	pin_server "$server_url" "$(taskset --cpu-list --pid $$ | sed 's/.* //')"
	stop_background_processes
	tablesplit verify >"$directory/verify.log" 2>&1 || { cat "$directory/verify.log" >&2; exit 1; }
}

# measure_idle_cost first waits for the pools to close the sessions of the copy.
measure_idle_cost() {
	local first_times seconds=20
	sleep 40
	first_times="$(read_split_cpu_seconds)"
	sleep "$seconds"
	echo "idle: cores of $(format_cpu_use "$first_times" "$seconds" 2)," \
		"$(count_sessions "$source_url") connections to the source, $(count_sessions "${shard_urls[0]}") to a shards' database"
}

count_sessions() {
	run_sql "$1" --command "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tablesplit%'"
}

# The clone and the two poolers listen on this loopback port and the next two.
clone_port="${CLONE_PORT:-15432}"
start_cluster --shard-nodes $((shard_count / shards_per_server))
load_rows
tablesplit start >/dev/null
tablesplit wait --until ready >/dev/null 2>&1
server_url="$source_url" tables=(public.shipments) account_expressions=("random_zipfian(0, $((account_count - 1)), 1.001)")
[[ "$phases" != *" idle "* ]] || measure_idle_cost
[[ "$phases" != *" streaming "* ]] || measure_server streaming
tablesplit cutover --shards "$canary_shard" >/dev/null
[[ "$phases" != *" fenced "* ]] || is_routed=1 measure_server fenced
[[ "$phases" == *" shard "* ]] || exit 0

tablesplit cutover >/dev/null
# PgBouncer refuses the URL's search_path, so the scripts qualify the tables' names.
server_url="${shard_urls[(canary_shard + 1) % shard_count]%&options=*}" tables=() account_expressions=()
for shard in "${!shard_urls[@]}"; do
	[ "$(get_port "${shard_urls[shard]}")" == "$(get_port "$server_url")" ] || continue
	tables+=("shard_$shard.shipments")
	account_expressions+=("$(run_sql "${shard_urls[shard]}" --command "SELECT 'CASE ' ||
		string_agg(DISTINCT 'WHEN random(0, 1) = 0 THEN ' || account_id, ' ') || ' ELSE ' || min(account_id) || ' END'
		FROM shipments")")
done
measure_server shard
