#!/usr/bin/env bash
# Usage: run-wide.sh LOG_DIRECTORY CORES...
# Runs every scripted scenario and the random ones, with one test process on each list of up to 8 cores, and prints one line of totals.
# FIRST_SEED and SEED_COUNT select the seeds of both kinds of random scenario, and the regular expression SCENARIOS a subset of all.
# A single process would exceed a limit of 20,000 open files with the links' proxies.
set -euo pipefail
mkdir -p "$1"
log_directory=$(realpath "$1")
shift
cd "$(dirname "$0")"
export TMPDIR=${TMPDIR:-/dev/shm}

go test -c -o "$log_directory/promises.test" .
log_files=()
for cores in "$@"; do
	log_file=$log_directory/shard-${#log_files[@]}.log
	taskset -c "$cores" "$log_directory/promises.test" -test.v -test.timeout 0 -extended -scenarios "${SCENARIOS:-}" \
		-first-seed "${FIRST_SEED:-1000}" -seeds "${SEED_COUNT:-24}" -change-seeds "${SEED_COUNT:-24}" \
		-shard-count $# -shard-index ${#log_files[@]} >"$log_file" 2>&1 &
	log_files+=("$log_file")
done
wait

grep -H -e '--- FAIL' -e 'counts: ' "${log_files[@]}" || true
awk -v shard_count=$# '
	/^PASS$/ { passed_count++ }
	$2 == "total:" {
		for (field = 3; field <= NF; field++) {
			split($field, pair, "=")
			sums[pair[1]] += pair[2]
			if (pair[1] == "longest_stall" && pair[2] + 0 > longest_stall) longest_stall = pair[2] + 0
		}
	}
	END {
		printf "total: scenarios=%d rounds=%d published=%d faults=%d wrong_totals=%d violations=%d longest_stall=%.1fs failed_shards=%d\n",
			sums["scenarios"], sums["rounds"], sums["published"], sums["faults"], sums["wrong_totals"], sums["violations"], longest_stall, shard_count - passed_count
		exit passed_count != shard_count
	}' "${log_files[@]}"
