#!/usr/bin/env bash
# Runs one server of a PostgreSQL pair with a synchronous standby, for failover tests on separate machines.
# docs/testing.md has the procedure. The servers use the password in PGPASSWORD, without TLS: use a private network.
#
# usage: postgresql-server.sh DATA_DIRECTORY PORT COMMAND
#   create DATABASE...  creates and starts a primary with those databases
#   follow HOST         replaces the data with a copy of HOST's, starts it, and makes HOST's commits wait for it
#   promote             makes a standby the primary. Its commits wait for no standby until the next follow
#   start               starts a server that was stopped or lost power
#   kill                ends the server without a checkpoint
set -euo pipefail
if [ $# -lt 3 ]; then
	echo "usage: $0 DATA_DIRECTORY PORT create DATABASE... | follow HOST | promote | start | kill" >&2
	exit 2
fi
if [ "$(id -u)" -eq 0 ]; then
	install -d -m 700 -o nobody "$1"
	exec setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups bash -s -- "$@" <"$0"
fi
PGDATA=$(realpath "$1")
export PGDATA PGPORT=$2 PGHOST=127.0.0.1 PGUSER=postgres PGPASSWORD=${PGPASSWORD:?}
command=$3
shift 3
cd /

start_server() { pg_ctl --silent --log "$PGDATA/server.log" start </dev/null; }
set_standby_names() { psql -qAt -h "$1" -c "ALTER SYSTEM SET synchronous_standby_names = '$2'" -c 'SELECT pg_reload_conf()'; }

case $command in
create)
	initdb --username postgres --auth scram-sha-256 --pwfile <(echo "$PGPASSWORD") --encoding UTF8 --no-locale >/dev/null
	printf 'host %s all samenet scram-sha-256\n' all replication >>"$PGDATA/pg_hba.conf"
	printf '%s\n' "listen_addresses = '*'" "unix_socket_directories = ''" 'wal_level = logical' 'wal_keep_size = 512MB' \
		'max_slot_wal_keep_size = 2GB' 'max_replication_slots = 100' 'max_wal_senders = 100' 'max_connections = 1000' \
		'shared_buffers = 1GB' 'log_min_messages = log' >>"$PGDATA/postgresql.conf"
	sync "$PGDATA"/*.conf
	start_server
	for database in "$@"; do createdb "$database"; done
	;;
follow)
	if pg_ctl status >/dev/null 2>&1; then pg_ctl --silent --mode immediate stop; fi
	if [ -f "$PGDATA/PG_VERSION" ]; then find "$PGDATA" -mindepth 1 -delete; fi
	pg_basebackup --dbname "host=$1 application_name=standby" --pgdata "$PGDATA" --checkpoint fast \
		--write-recovery-conf --no-sync
	sync --file-system "$PGDATA"
	start_server
	set_standby_names "$1" standby
	;;
promote)
	pg_ctl --silent promote
	set_standby_names "$PGHOST" ''
	;;
start) start_server ;;
kill) pg_ctl --silent --mode immediate stop ;;
*)
	echo "unknown command $command" >&2
	exit 2
	;;
esac
