#!/usr/bin/env bash
# Loads a benchmark tree, and prunes it on freshly started nodes with S3's latencies. Prints sizes, times, the compact
# nodes' peak memory and the cost of paths, and fails unless those to some crashes are the same afterwards. Needs curl and jq.
# Usage: [COMPACT=2] [MEMORY=2GiB] measure_pruning.sh PROGRAM DIR 'OPTIONS OF BENCH' 'OPTIONS OF PRUNE'...
# Each pruning starts from the whole tree, which stays in DIR for later calls.
set -euo pipefail
program=$1 base=$2 up=
of_role() { jq -r ".processes[] | select(.role == \"$1\") | .$2" "$dir/cluster.json"; }
start() {
    rm -f "$dir/cluster.json"
    "$program" up --dir "$dir" --port 0 --query 1 --compact "${COMPACT:-2}" "$@" >"$dir/up.log" 2>&1 &
    up=$!
    until [ -s "$dir/cluster.json" ]; do kill -0 $up; sleep 0.2; done
    ROOTLINE_URL=$(of_role query url)
    export ROOTLINE_URL
}
stop() { kill $up; wait $up; up=; }
report() {
    for pid in $(of_role compact pid); do
        echo -n " $(awk '{print int(($14 + $15) / 100)}' "/proc/$pid/stat") s, $(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$pid/status") MiB;"
    done
    echo " each compact node's CPU and peak"
}
hash_paths() { for id in $(<"$dir/crashes"); do "$program" path t "$id" --format jsonl; done | sha256sum; }
# The paths to 40 crashes from all over the tree, one after another, on a node that has read none.
time_paths() {
    local api=$ROOTLINE_URL/v1/trees/t
    curl -fsS "$api/status" | jq -r '" bytes of the levels: \([.levels[].bytes])"'
    "$program" search t --kinds crash --all --format jsonl | jq -r .id | sort | shuf --random-source="$0" -n 120 >"$dir/leaves"
    for query in 1:kinds=fault,crash 2:kinds=log 3:; do
        for id in $(sed -n "${query%:*}~3p" "$dir/leaves"); do
            curl -fsS -o /dev/null -H 'Accept: application/vnd.apache.arrow.stream' "$api/nodes/$id/path?${query#*:}" \
                -w '%header{rootline-nodes} %{time_total} %header{rootline-store-rounds} %header{rootline-store-reads}\n'
        done | awk -v query="${query#*:}" '
            NR == 1 { printf " path?%s first: %d nodes, %.2f s, %d rounds, %d reads;", query, $1, $2, $3, $4 }
            { for (i = 1; i <= 4; i++) sum[i] += $i }
            END { printf " mean: %d, %.2f, %.1f, %d\n", sum[1] / NR, sum[2] / NR, sum[3] / NR, sum[4] / NR }'
    done
}

trap '[ -z "$up" ] || stop' EXIT
dir=$base/loaded
if [ ! -s "$dir/paths" ]; then
    mkdir -p "$dir"
    start --store-profile instant
    TIMEFORMAT='load: %1R s'
    time "$program" bench --url "$(of_role query url),$(of_role ingest url | paste -sd,)" \
        --tree t --partitions 8 --phases load $3 >"$dir/bench.log" 2>&1
    "$program" close t >/dev/null
    "$program" bugs t --format json | jq -er '.bugs[:2][] | .first, .newest' >"$dir/crashes"
    hash=$(hash_paths)
    echo "$hash" >"$dir/paths"
    stop
fi
dir=$base/pruned
for options in "${@:4}"; do
    rm -rf "$dir"
    cp -al "$base/loaded" "$dir"
    rm -r "$dir/logs"
    start --store-profile s3 --ingest 1 --memory "${MEMORY:-2GiB}"
    TIMEFORMAT="$options: %1R s"
    time "$program" prune t $options --yes --format json |
        jq -c '.ratio = (100 * .bytes_kept / .bytes_before / (.nodes_kept / .nodes_before) | round) / 100'
    report
    time_paths
    hash_paths | cmp - "$dir/paths"
    stop
done
