#!/bin/sh
# Runs the long fault tests on real processes, and writes each run's report to REPORTS.
#
#   scripts/fault-suite.sh [random|phases|mutations|workloads]...
#
# PARALLEL (4) is the number of clusters at a time, each of which needs about a core.
# The workloads run one at a time with their time bounds judged, and need an idle
# machine with about 32 cores.
set -eu
cd "$(dirname "$0")/.."
reports=${REPORTS:-$PWD/dist/fault-reports}
mkdir -p "$reports"
[ $# -gt 0 ] || set -- mutations phases random workloads

run_tests() {
	go test ./test -tags long -count 1 -v -timeout 0 "$@" -reports "$reports"
}

status=0
for part in "$@"; do
	case $part in
	random) REPORTS=$reports scripts/random-faults.sh || status=1 ;;
	phases) run_tests -run TestHandoffPhases -parallel "${PARALLEL:-4}" || status=1 ;;
	mutations) run_tests -run TestMutationsAreReported -parallel "${PARALLEL:-4}" || status=1 ;;
	workloads) run_tests -run TestFaultWorkloads -parallel 1 -time-bounds || status=1 ;;
	*)
		echo "unknown part $part: expected random, phases, mutations or workloads" >&2
		exit 2
		;;
	esac
done
exit $status
