# shellcheck shell=bash
# What the PostgreSQL benchmarks share: a temporary local cluster, which is removed when the script exits.
shopt -s inherit_errexit

shard_count=64
# shard_layout is databases or schemas.
shard_layout=databases
directory="$(mktemp -d)"
background_pids=()
# PostgreSQL and PgBouncer refuse to run as root.
server_user="$(id -un)" as_server_user=()
if ((EUID == 0)); then
	server_user=nobody as_server_user=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
fi

stop_background_processes() {
	((${#background_pids[@]} > 0)) || return 0
	kill "${background_pids[@]}" 2>/dev/null || true
	wait "${background_pids[@]}" 2>/dev/null || true
	background_pids=()
}

clean_up() {
	stop_background_processes
	tablesplit cluster down --dir "$directory" >/dev/null 2>&1 || true
	rm -rf "$directory"
}
trap clean_up EXIT

run_sql() { psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --dbname "$1" "${@:2}"; }
get_time() { date +%s.%N; }
calculate() { awk "BEGIN { printf \"%.$1f\", $2 }"; }

wait_for_condition() {
	run_sql "$1" --command "DO \$\$ BEGIN WHILE NOT ($2) LOOP PERFORM pg_sleep(0.02); COMMIT; END LOOP; END \$\$"
}

# start_cluster passes its arguments to `cluster up`, and sets source_url and shard_urls.
start_cluster() {
	[ "$shard_layout" == schemas ] || set -- --shard-databases "$@"
	tablesplit cluster up --dir "$directory" --store postgresql --shards "$shard_count" "$@" >/dev/null
	export TABLESPLIT_CONFIG="$directory/cluster.yaml" PGPASSWORD
	PGPASSWORD="$(cat "$directory/postgresql-0.password")"
	mapfile -t urls < <(grep -o 'postgresql://.*' "$TABLESPLIT_CONFIG")
	source_url="${urls[0]}"
	shard_urls=("${urls[@]:1}")
	for shard in "${!shard_urls[@]}"; do
		[ "$shard_layout" != schemas ] || shard_urls[shard]+="&options=-csearch_path%3Dshard_$shard"
	done
}

create_indexes() {
	run_sql "$1" --command "CREATE INDEX ON shipments (account_id, created_at);
		CREATE INDEX ON shipments (tracking_number); CREATE INDEX ON shipments (status, updated_at)"
}

get_port() { sed -E 's|.*:([0-9]+)/.*|\1|' <<<"$1"; }
replace_port() { sed -E "s|:[0-9]+/|:$2/|" <<<"$1"; }

# start_pooler PORT SERVER_PORT POOL_SIZE starts two processes that share the port.
start_pooler() {
	echo "\"tablesplit\" \"$PGPASSWORD\"" >"$directory/users.txt"
	printf '%s\n' '[databases]' "* = host=127.0.0.1 port=$2" '[pgbouncer]' 'listen_addr = 127.0.0.1' "listen_port = $1" \
		'so_reuseport = 1' 'unix_socket_dir =' 'auth_type = md5' "auth_file = $directory/users.txt" \
		'pool_mode = transaction' "default_pool_size = $((($3 + 1) / 2))" 'max_client_conn = 400' >"$directory/$1.ini"
	for _ in 1 2; do
		"${as_server_user[@]}" pgbouncer --quiet "$directory/$1.ini" &
		background_pids+=($!)
	done
}

# sum_cpu_seconds reads process IDs, and prints the CPU time of those processes and of their children that have exited.
sum_cpu_seconds() {
	{ sed 's|.*|/proc/&/stat|' | xargs --no-run-if-empty cat 2>/dev/null || true; } | sed 's/.*) //' |
		awk -v rate="$(getconf CLK_TCK)" '{ ticks += $12 + $13 + $14 + $15 } END { print ticks / rate }'
}

# read_split_cpu_seconds prints the CPU time of the servers without the sessions of pgbench, of the splitters, and of
# the other nodes.
read_split_cpu_seconds() {
	local server_pids client_seconds
	server_pids="$(head --quiet --lines 1 "$directory"/postgresql/*/postmaster.pid)"
	client_seconds="$(run_sql "$source_url" --command "SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'" |
		sum_cpu_seconds)"
	echo "$(calculate 2 "$({ echo "$server_pids"; pgrep --parent "${server_pids//$'\n'/,}"; } | sum_cpu_seconds) - $client_seconds")" \
		"$(pgrep --full -- "$TABLESPLIT_CONFIG --name splitter" | sum_cpu_seconds)" \
		"$(pgrep --full -- "$TABLESPLIT_CONFIG --name (search|controller|gateway|proxy)" | sum_cpu_seconds)"
}

# format_cpu_use FIRST_TIMES DIVISOR DECIMALS prints the growth of read_split_cpu_seconds since FIRST_TIMES, over DIVISOR.
format_cpu_use() {
	echo "$1 $(read_split_cpu_seconds)" | awk -v divisor="$2" -v number="%.$3f" '{
		printf "servers " number ", splitters " number ", other nodes " number,
			($4 - $1) / divisor, ($5 - $2) / divisor, ($6 - $3) / divisor }'
}
