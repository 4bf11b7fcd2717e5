#!/usr/bin/env bash
# Imports overlapping files while row store nodes are killed and lose their disks, before a split and on both write sides.
# Each import is sent as compressed write batches. Every export must then equal the files, and every replica must pass verify.
#
# usage: import-faults.sh EXECUTABLE SEED
set -euo pipefail
executable=$1 seed=$2
RANDOM=$seed
directory=$(mktemp -d)
trap '"$executable" cluster down --dir "$directory/cluster" >/dev/null' EXIT
export TABLESPLIT_CONFIG=$directory/cluster/cluster.yaml LC_ALL=C
row_count=200000 file_count=0 fault_count=0

repeat_until_success() {
	local deadline=$((SECONDS + 120))
	until "$executable" "$@" >/dev/null; do
		[ $SECONDS -lt $deadline ] || { echo "$* did not succeed within 120 s; the cluster is in $directory" >&2 && exit 1; }
		sleep 1
	done
}

# list_nodes prints the process id and the data directory of each node with role $1.
list_nodes() {
	jq -r --arg role "$1" '.[] | select(.roles | index($role)) | "\(.pid) \(.data_directory)"' "$directory/cluster/nodes.json"
}

# restart_nodes kills all nodes with role $1, or one of them. With $2 = wipe, that one returns with an empty disk.
restart_nodes() {
	local nodes
	mapfile -t nodes < <(list_nodes "$1")
	[ "$2" = all ] || nodes=("${nodes[RANDOM % ${#nodes[@]}]}")
	kill -KILL "${nodes[@]%% *}"
	sleep 1
	[ "$2" != wipe ] || rm -r "${nodes[0]#* }"
	repeat_until_success cluster up --dir "$directory/cluster"
	fault_count=$((fault_count + 1))
}

# import_with_faults imports one file per further argument, and injects that fault into the nodes with role $1 meanwhile.
# Each file replaces half of the previous file's rows.
import_with_faults() {
	local role=$1 fault import_pid
	for fault in "${@:2}"; do
		file_count=$((file_count + 1))
		awk -v file=$file_count -v count=$row_count -v seed="$seed" 'BEGIN {
			srand(seed + file); print "shipment_id,account_id,status,details"
			for (key = file * count / 2; key < (file + 2) * count / 2; key++) {
				details = "d"
				for (i = int(rand() * 30); i > 0; i--) details = details " scanned at depot " int(rand() * 1e9)
				print key "," key % 997 ",file-" file "," details
			}
		}' >"$directory/input.csv"
		repeat_until_success import "$directory/input.csv" &
		import_pid=$!
		sleep "0.$((RANDOM % 5 + 2))"
		kill -0 $import_pid # The import must still be running.
		restart_nodes "$role" "$fault"
		wait $import_pid
		tail -n +2 "$directory/input.csv" >>"$directory/imported.csv"
	done
}

compare_copies() {
	repeat_until_success wait --until caught-up
	# A difference must fail the run at once, so verify is not repeated.
	"$executable" verify >/dev/null
	tac "$directory/imported.csv" | sort -t, -k1,1n -s -u >"$directory/expected.csv"
	for copy in total shards; do
		"$executable" export --from $copy --format csv 2>/dev/null | tail -n +2 | cut -d, -f1-3,12 | sort -t, -k1,1n | cmp - "$directory/expected.csv"
	done
}

repeat_until_success cluster up --dir "$directory/cluster" --shards 8
import_with_faults source one all one wipe
repeat_until_success start
compare_copies
import_with_faults source all one
compare_copies
repeat_until_success cutover
import_with_faults shard one all one wipe
compare_copies
"$executable" cluster down --dir "$directory/cluster" >/dev/null
trap - EXIT
echo "$fault_count faults, $((file_count * row_count)) imported rows, $(wc -l <"$directory/expected.csv") rows equal in both copies"
rm -r "$directory"
