#!/bin/sh
# Runs SEEDS (200) seeded random fault runs from FIRST_SEED (1), PARALLEL (4) at a time, and
# prints the totals. Of every four seeds, one has power losses and one has truncated logs.
# Time bounds are not judged. Each run's report and output go to REPORTS. BINARIES names a directory
# with tablesplit and tablesplit-mutation, which are otherwise built.
set -eu
cd "$(dirname "$0")/.."
first=${FIRST_SEED:-1}
last=$((first + ${SEEDS:-200} - 1))
reports=${REPORTS:-$PWD/dist/fault-reports}
binaries=${BINARIES:-}
if [ -z "$binaries" ]; then
	binaries=$(mktemp -d)
	trap 'rm -rf "$binaries"' EXIT
	go build -o "$binaries/tablesplit" ./cmd/tablesplit
	go build -o "$binaries/tablesplit-mutation" -tags mutation ./cmd/tablesplit
fi
export reports binaries
mkdir -p "$reports"

status=0
seq "$first" "$last" | xargs -P "${PARALLEL:-4}" -n 1 sh -c '
	name=random binary=tablesplit
	[ $(($0 % 4)) -ne 0 ] || name=random-power-loss binary=tablesplit-mutation
	[ $(($0 % 4)) -ne 2 ] || name=random-repair
	if "$binaries/$binary" bench --workload "workloads/faults/$name.yaml" --seed "$0" --ignore-time-bounds \
		--report "$reports/seed-$0.json" >"$reports/seed-$0.log" 2>&1; then
		echo "seed $0: valid"
	else
		echo "seed $0: NOT VALID, see $reports/seed-$0.log"
		exit 1
	fi' || status=1

for seed in $(seq "$first" "$last"); do cat "$reports/seed-$seed.json"; done | awk '
	/^  "valid":/ { runs++; valid += $2 == "true," }
	/^  "anomaly_count":/ { anomalies += $2 }
	/^  "operation_count":/ { operations += $2 }
	/^      "description":/ { faults++ }
	END { printf "%d of %d runs are valid: %d faults, %d operations, %d anomalies\n", valid, runs, faults, operations, anomalies }'
exit $status
