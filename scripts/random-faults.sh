#!/bin/sh
# Runs SEEDS (100) seeds from FIRST_SEED (1) of each named workload in workloads/faults, PARALLEL at a time
# (half of the cores), and prints the totals. The default is every random workload on the built-in store.
#
#   scripts/random-faults.sh [WORKLOAD]...
#
# random-sql needs PostgreSQL and pgbouncer on PATH. Time bounds are not judged. Each run's report and output go to
# REPORTS. BINARIES names a directory for tablesplit, tablesplit-mutation and tablesplit-old; those that it lacks
# are built, the last from OLD_COMMIT (the previous release).
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- random random-repair random-power-loss random-recover random-commands random-full-disk random-upgrade
first=${FIRST_SEED:-1}
last=$((first + ${SEEDS:-100} - 1))
reports=${REPORTS:-$PWD/dist/fault-reports}
temporary=$(mktemp -d)
trap 'rm -rf "$temporary"' EXIT
binaries=$(realpath "${BINARIES:-$temporary}")
export reports binaries
mkdir -p "$reports"

[ -x "$binaries/tablesplit" ] || go build -o "$binaries/tablesplit" ./cmd/tablesplit
for name in "$@"; do
	if [ "$name" = random-power-loss ] && [ ! -x "$binaries/tablesplit-mutation" ]; then
		go build -o "$binaries/tablesplit-mutation" -tags mutation ./cmd/tablesplit
	elif [ "$name" = random-upgrade ] && [ ! -x "$binaries/tablesplit-old" ]; then
		git archive --prefix old/ "${OLD_COMMIT:-d8dd9733}" | tar -x -C "$temporary"
		go build -C "$temporary/old" -trimpath -buildvcs=false -o "$binaries/tablesplit-old" ./cmd/tablesplit
	fi
done

status=0
for seed in $(seq "$first" "$last"); do printf "%s $seed\n" "$@"; done |
	xargs -P "${PARALLEL:-$((($(nproc) + 1) / 2))}" -n 2 sh -c '
	name=$0 seed=$1 binary=tablesplit
	shift
	case $name in
	random-power-loss) binary=tablesplit-mutation ;;
	random-upgrade) set -- --old-binary "$binaries/tablesplit-old" ;;
	random-sql | random-proxy | random-group) set -- --store postgresql ;;
	esac
	if "$binaries/$binary" bench --workload "workloads/faults/$name.yaml" --seed "$seed" --ignore-time-bounds "$@" \
		--report "$reports/$name-$seed.json" >"$reports/$name-$seed.log" 2>&1; then
		echo "$name, seed $seed: valid"
	else
		echo "$name, seed $seed: NOT VALID, see $reports/$name-$seed.log"
		exit 1
	fi' || status=1

for name in "$@"; do
	for seed in $(seq "$first" "$last"); do cat "$reports/$name-$seed.json"; done | awk -v name="$name" '
		/^  "valid":/ { runs++; valid += $2 == "true," }
		/^  "anomaly_count":/ { anomalies += $2 }
		/^  "operation_count":/ { operations += $2 }
		/^      "description":/ { faults++ }
		END { printf "%s: %d of %d runs are valid, with %d faults, %d operations and %d anomalies\n",
			name, valid, runs, faults, operations, anomalies }'
done
exit $status
