#!/usr/bin/env bash
# Runs migrations of a group of five tables through the proxy after a cutover, and prints for each its duration, the
# longest read across shards and the longest keyed write meanwhile. The shards are schemas of DATABASE_COUNT databases.
# It needs tablesplit and PostgreSQL's programs on PATH.
set -euo pipefail
# shellcheck source=scripts/postgresql-common.sh
source "$(dirname "$0")/postgresql-common.sh"

shard_count="${SHARD_COUNT:-64}" database_count="${DATABASE_COUNT:-4}" write_rate="${WRITE_RATE:-1000}"
port="${PORT:-27900}"
server_url="postgresql://tablesplit@127.0.0.1:$port" data_directory="$(mktemp -d)"
trap 'clean_up; "${as_server_user[@]}" pg_ctl stop --silent --mode immediate -D "$data_directory"; rm -rf "$data_directory"' EXIT

cd /
chown "$server_user" "$data_directory"
"${as_server_user[@]}" initdb --no-sync --username tablesplit --auth trust --encoding UTF8 "$data_directory" >/dev/null
"${as_server_user[@]}" pg_ctl start --silent -D "$data_directory" --log "$data_directory/log" \
	-o "-p $port -k '' -c wal_level=logical -c max_connections=1000 -c max_replication_slots=40 -c max_wal_senders=80 \
	-c max_slot_wal_keep_size=4GB -c shared_buffers=1GB"
shard_flags=()
for index in $(seq "$database_count"); do
	run_sql "$server_url/postgres" --command "CREATE DATABASE shards_$index"
	shard_flags+=(--postgresql-shards "$server_url/shards_$index")
done
run_sql "$server_url/postgres" <<-SQL
	CREATE TABLE carriers (id serial PRIMARY KEY);
	CREATE TABLE accounts (id bigserial PRIMARY KEY);
	CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id int8 NOT NULL REFERENCES accounts,
	  carrier_id int REFERENCES carriers, weight int NOT NULL DEFAULT 0);
	CREATE TABLE events (id bigserial PRIMARY KEY, account_id int8 NOT NULL, shipment_id int8 REFERENCES shipments);
	CREATE TABLE items (id bigserial PRIMARY KEY, account_id int8 NOT NULL, shipment_id int8 REFERENCES shipments);
	CREATE INDEX ON shipments (account_id);
	INSERT INTO accounts SELECT FROM generate_series(1, 10000);
	INSERT INTO shipments (account_id) SELECT id FROM accounts;
SQL
proxy_address="$(tablesplit cluster up --dir "$directory" --shards "$shard_count" --table shipments --shard-key account_id \
	--colocate accounts:id --colocate events --colocate items --reference carriers \
	--postgresql-source "$server_url/postgres" "${shard_flags[@]}" | sed -n 's/^SQL proxy: *//p')"
export TABLESPLIT_CONFIG="$directory/cluster.yaml"
proxy_url="postgresql://tablesplit@$proxy_address/postgres"
{ tablesplit start && tablesplit wait --until ready && tablesplit cutover; } &>"$directory/split.log" ||
	{ cat "$directory/split.log" >&2 && exit 1; }

cd "$directory"
echo 'SELECT count(*) FROM shipments WHERE id < 10;' >read.sql
printf '%s\n' '\set account random(1, 10000)' 'UPDATE shipments SET weight = weight + 1 WHERE account_id = :account;' >write.sql

# get_longest_seconds subtracts from each latency of a pgbench log the time for which the request was due but not sent.
get_longest_seconds() { cat "$1".[0-9]* | awk '$3 - $7 > longest { longest = $3 - $7 } END { printf "%.2f", longest / 1e6 }'; }

time_migration() {
	rm -f read.[0-9]* write.[0-9]*
	local options=(--no-vacuum --time "${RUN_SECONDS:-12}" --log)
	pgbench "${options[@]}" --log-prefix read --file read.sql --rate 20 "$proxy_url" >/dev/null &
	local reader_pid=$!
	pgbench "${options[@]}" --log-prefix write --file write.sql --rate "$write_rate" --client 16 "$proxy_url" >/dev/null &
	local writer_pid=$! start_time seconds
	sleep 2
	start_time="$(get_time)"
	run_sql "$proxy_url" --command "$1"
	seconds="$(calculate 2 "$(get_time) - $start_time")"
	wait "$reader_pid" && wait "$writer_pid"
	echo "$1: $seconds s; longest read $(get_longest_seconds read) s, longest write $(get_longest_seconds write) s"
}

time_migration 'ALTER TABLE items ADD note text'
time_migration 'ALTER TABLE shipments ADD note text'
time_migration 'ALTER TABLE shipments DROP note'
