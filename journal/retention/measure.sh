#!/usr/bin/env bash
# Loads a benchmark tree, prunes it on freshly started nodes, and prints sizes, times and the compact nodes' peak memory.
# Usage: measure.sh PROGRAM EMPTY_DIR 'OPTIONS OF BENCH' 'OPTIONS OF PRUNE'
set -euo pipefail
program=$1 dir=$2
of_role() { python3 -c "import json; print(*(p['$2'] for p in json.load(open('$dir/cluster.json'))['processes'] if p['role'] == '$1'))"; }
start() {
    rm -f "$dir/cluster.json"
    "$program" up --dir "$dir" --port 0 --ingest 1 --query 1 --compact 2 --memory 2GiB --store-profile "$1" >"$dir/up.log" 2>&1 &
    up=$!
    until [ -s "$dir/cluster.json" ]; do kill -0 $up; sleep 0.2; done
    ROOTLINE_URL=$(of_role query url)
    export ROOTLINE_URL
}
stop() { kill $up; wait $up; }
report() {
    for pid in $(of_role compact pid); do
        echo "  compact: $(awk '{print ($14 + $15) / 100}' "/proc/$pid/stat") s of CPU, $(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status") MiB at most"
    done
}
mkdir -p "$dir"
trap stop EXIT
start instant
TIMEFORMAT='load: %1R s'
time "$program" bench --url "$ROOTLINE_URL" --tree t --partitions 8 --phases load $3 >"$dir/bench.log" 2>&1
stop
start s3
"$program" close t
for mode in --dry-run --yes; do
    TIMEFORMAT="$mode: %1R s"
    time "$program" prune t $4 $mode --format json | tr -d ' \n'
    report
done
