#!/usr/bin/env bash
# Runs one host's nodes of a benchmark cluster until it is interrupted, and samples the host once a second.
# On a host without nodes, such as a client machine, it only samples. docs/scaling.md has the whole procedure.
#
# usage: run-host.sh EXECUTABLE CONFIG HOST OUTPUT_DIRECTORY
#
# OUTPUT_DIRECTORY gets NODE.log for each node, and usage.txt with lines of "UNIX_TIME COUNTER VALUE". The counters are cumulative:
# cpu/NODE, cpu/COMMAND, and host/{busy,iowait,steal} in ticks of 10 ms, and net/INTERFACE/{in,out} and disk/DEVICE/{read,write} in bytes.
# pressure/{cpu,io}/{some,full} is the kernel's stall time in microseconds, if it has /proc/pressure.
# peak_rss/NODE is the most memory that a node has had resident, and filesystem/used the space in use on / now, in bytes.
set -euo pipefail
if [ $# -ne 4 ]; then
	echo "usage: $0 EXECUTABLE CONFIG HOST OUTPUT_DIRECTORY" >&2
	exit 2
fi
executable=$1 config=$2 host=$3 output_directory=$4
mkdir -p "$output_directory"

pressure_files=$(ls /proc/pressure/{cpu,io} 2>/dev/null || true)
names_by_pid=""
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
for role in source controller shard search splitter gateway proxy; do
	if grep -qE "name: $host-$role\$" "$config"; then
		"$executable" node --config "$config" --name "$host-$role" 2>>"$output_directory/$host-$role.log" &
		names_by_pid+="$! $role "
	fi
done

while sleep 1; do
	now=$(date +%s.%2N)
	# A process may exit between the listing and the read.
	{ cat /proc/[0-9]*/stat 2>/dev/null || true; } | awk -v now="$now" -v pairs="$names_by_pid" '
		BEGIN { count = split(pairs, fields, " "); for (i = 1; i < count; i += 2) names[fields[i]] = fields[i + 1] }
		NF == 52 && $14 + $15 >= 100 { gsub(/^\(|[\/)].*/, "", $2); ticks[$1 in names ? names[$1] : $2] += $14 + $15 }
		END { for (name in ticks) print now, "cpu/" name, ticks[name] }'
	set -- $names_by_pid
	while [ $# -gt 0 ]; do
		awk -v now="$now" -v role="$2" '$1 == "VmHWM:" { printf "%s peak_rss/%s %.0f\n", now, role, $2 * 1024 }' \
			"/proc/$1/status" 2>/dev/null || true
		shift 2
	done
	echo "$now filesystem/used $(($(stat -f -c '(%b - %f) * %S' /)))"
	awk -v now="$now" '
		function emit(name, value) { if (value > 0) printf "%s %s %.0f\n", now, name, value }
		FILENAME == "/proc/stat" && $1 == "cpu" { emit("host/busy", $2 + $3 + $4 + $7 + $8); emit("host/iowait", $6); emit("host/steal", $9) }
		FILENAME == "/proc/net/dev" && sub(/:/, " ") { emit("net/" $1 "/in", $2); emit("net/" $1 "/out", $10) }
		FILENAME == "/proc/diskstats" { emit("disk/" $3 "/read", $6 * 512); emit("disk/" $3 "/write", $10 * 512) }
		FILENAME ~ /pressure/ && sub(/total=/, "") { emit(substr(FILENAME, 7) "/" $1, $5) }
	' /proc/stat /proc/net/dev /proc/diskstats $pressure_files
done >>"$output_directory/usage.txt"
