#!/usr/bin/env bash
# Compares pgbench's select-only transaction direct, through PgBouncer and through the proxy. See docs/proxy.md.
# It needs tablesplit, pgbouncer and PostgreSQL's programs on PATH, and Linux.
#
# Of the cores that the script may use, the pooler gets POOLER_CORE_COUNT, pgbench a quarter, and the server the rest.
# The variables POOLER_CORES, CLIENT_CORES and SERVER_CORES override that, each with a list for taskset.
set -euo pipefail
# shellcheck source=scripts/postgresql-common.sh
source "$(dirname "$0")/postgresql-common.sh"

seconds="${RUN_SECONDS:-5}" repeat_count="${REPEAT_COUNT:-3}" pool_size="${POOL_SIZE:-100}"
read -ra client_counts <<<"${CLIENT_COUNTS:-1 64 256}"
read -ra modes <<<"${MODES:-simple extended prepared}"

mapfile -t cores < <(awk '/^Cpus_allowed_list/ { count = split($2, ranges, ",")
	for (i = 1; i <= count; i++) { last = split(ranges[i], ends, "-"); for (core = ends[1]; core <= ends[last]; core++) print core } }' /proc/self/status)
join_cores() { (IFS=, && echo "$*"); }
pooler_core_count="${POOLER_CORE_COUNT:-$((${#cores[@]} >= 16 ? 4 : 1))}" client_core_count=$(((${#cores[@]} + 3) / 4))
pooler_cores="${POOLER_CORES:-$(join_cores "${cores[@]:0:pooler_core_count}")}"
client_cores="${CLIENT_CORES:-$(join_cores "${cores[@]:pooler_core_count:client_core_count}")}"
server_cores="${SERVER_CORES:-$(join_cores "${cores[@]:pooler_core_count+client_core_count}")}"
thread_count="$(taskset -c "$client_cores" nproc)"

# The cluster's processes inherit the server's cores. The proxy is then started again on its own.
taskset -cp "$server_cores" $$ >/dev/null
shard_count=2
start_cluster --shard-nodes 1
# pgbench counts its logins toward a run's time.
run_sql "$source_url" --command "SET scram_iterations = 1; ALTER ROLE tablesplit PASSWORD '$PGPASSWORD'"
pgbench --initialize --quiet --scale 10 "$source_url" 2>/dev/null
get_proxy_field() { awk -v key="\"$1\":" '/"name"/ { is_proxy = /proxy-0/ } is_proxy && $1 == key { gsub(/[",]/, ""); print $2 }' "$directory/nodes.json"; }
proxy_address="$(get_proxy_field sql_address)" old_pid="$(get_proxy_field pid)"
kill "$old_pid"
while pg_isready --quiet --host 127.0.0.1 --port "${proxy_address#*:}"; do sleep 0.1; done
sleep 1
printf 'proxy:\n  pool_size: %d\n' "$pool_size" >>"$TABLESPLIT_CONFIG"
taskset -c "$pooler_cores" tablesplit node --name proxy-0 --log-file "$directory/logs/proxy-0.log" &
background_pids+=($!)
declare -A ports=([direct]="$(get_port "$source_url")" [proxy]="${proxy_address#*:}" [pgbouncer]="${PGBOUNCER_PORT:-16432}")
declare -A pids=([proxy]=$!)

echo "\"tablesplit\" \"$PGPASSWORD\"" >"$directory/users.txt"
printf '%s\n' '[databases]' "* = host=127.0.0.1 port=${ports[direct]}" '[pgbouncer]' 'listen_addr = 127.0.0.1' \
	"listen_port = ${ports[pgbouncer]}" 'unix_socket_dir =' 'auth_type = md5' "auth_file = $directory/users.txt" \
	'pool_mode = transaction' "default_pool_size = $pool_size" 'max_client_conn = 2000' >"$directory/pgbouncer.ini"
# PgBouncer has prepared statements in transaction mode from 1.21 on.
has_prepared="$(pgbouncer --version | awk -F '[ .]' 'NR == 1 { print ($2 > 1 || $3 >= 21) }')"
if ((has_prepared)); then echo 'max_prepared_statements = 200' >>"$directory/pgbouncer.ini"; fi
taskset -c "$pooler_cores" "${as_server_user[@]}" pgbouncer --quiet "$directory/pgbouncer.ini" &
background_pids+=($!)
pids[pgbouncer]=$!
for target in proxy pgbouncer; do
	timeout 30 bash -c "until pg_isready --quiet --host 127.0.0.1 --port ${ports[$target]}; do sleep 0.1; done"
done

get_cpu_ticks() { if [[ -v pids[$1] ]]; then awk '{ print $14 + $15 }' "/proc/${pids[$1]}/stat"; else echo 0; fi; }

# measure TARGET MODE CLIENT_COUNT SECONDS prints transactions/s, the pooler's CPU µs per transaction, and the median and
# 99th percentile of the latency in µs.
measure() {
	local ticks output
	ticks="$(get_cpu_ticks "$1")"
	output="$(taskset -c "$client_cores" pgbench --no-vacuum --select-only --protocol "$2" --client "$3" --time "$4" \
		--jobs $(($3 < thread_count ? $3 : thread_count)) --log --sampling-rate 0.05 --log-prefix "$directory/latency" \
		"$(replace_port "$source_url" "${ports[$1]}")")"
	ticks=$(($(get_cpu_ticks "$1") - ticks))
	awk -v ticks="$ticks" -v hertz="$(getconf CLK_TCK)" '/actually processed/ { count = $NF } /^tps/ { rate = $3 }
		END { printf "%.0f %.1f ", rate, ticks * 1e6 / hertz / count }' <<<"$output"
	cut -d ' ' -f 3 "$directory"/latency.* | sort -n | awk '{ values[NR] = $1 } END { print values[int(NR / 2) + 1], values[int(NR * 0.99) + 1] }'
	rm "$directory"/latency.*
}

for target in direct pgbouncer proxy; do measure "$target" simple "${client_counts[-1]}" 1 >/dev/null; done
table="$(printf '%-8s %7s' mode clients; printf ' | %-31s' 'direct tps p50/p99' 'pgbouncer tps(min) cpu p50/p99' 'proxy tps(min) cpu p50/p99')"
for mode in "${modes[@]}"; do
	for client_count in "${client_counts[@]}"; do
		declare -A runs=([direct]="" [pgbouncer]="" [proxy]="")
		for ((repeat = 0; repeat < repeat_count; repeat++)); do
			for target in direct pgbouncer proxy; do
				if [[ $target == pgbouncer && $mode == prepared ]] && ((!has_prepared)); then continue; fi
				result="$(measure "$target" "$mode" "$client_count" "$seconds")"
				echo "$mode $client_count $target $result" >&2
				runs[$target]+="$result"$'\n'
			done
		done
		table+=$'\n'"$(printf '%-8s %7d' "$mode" "$client_count")"
		for target in direct pgbouncer proxy; do
			# The cell is the run with the median rate, and the lowest rate.
			table+="$(printf '%s' "${runs[$target]}" | sort -n | awk -v target="$target" '{ lines[NR] = $0 } NR == 1 { lowest = $1 }
				END { split(lines[int((NR + 1) / 2)], run)
					printf " | %-31s", NR == 0 ? "-" : run[1] (target == "direct" ? "" : "(" lowest ") " run[2]) " " run[3] "/" run[4] }')"
		done
	done
done
echo "Cores: pooler $pooler_cores; pgbench $client_cores; server $server_cores. Pool of $pool_size. Times in µs."
sed -E 's/ +$//' <<<"$table"
