#!/usr/bin/env bash
# Usage: measure.sh ROOTLINE WORKERS NODES_EACH BRANCHES
# Prints the agent's CPU time for a node, by thread, and what the first worker paid. It starts a cluster of its own.
# PIN=N keeps the agent on that core, and PROFILE=FILE records a profile of it.
set -euo pipefail
program=$1 workers=$2 nodes=$3 branches=$4
agent=$(dirname "$0")/../../crates/agent
data=$(mktemp -d -p "${DATA:-/dev/shm}") spool=$(mktemp -d -p /var/tmp)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$data" "$spool"' EXIT
cc -O2 -I"$agent/include" "$agent/examples/speed.c" -o "$spool/speed"
export ROOTLINE_URL=http://127.0.0.1:${PORT:=27400}
"$program" up --dir "$data" --port "$PORT" >/dev/null 2>&1 &
until "$program" trees >/dev/null 2>&1; do sleep 0.2; done
${PIN:+taskset -c "$PIN"} "$program" agent t --spool "$spool/spool" --socket "$spool/socket" 2>"$spool/log" &
pid=$!
until grep -qs listening "$spool/log"; do sleep 0.1; done
[ -z "${PROFILE:-}" ] || perf record -q -o "$PROFILE" -p $pid &

began=$(date +%s%N) running=()
for worker in $(seq "$workers"); do
    "$spool/speed" "$spool/socket" "w$worker" "$nodes" "$branches" >"$spool/said.$worker" &
    running+=($!)
done
wait "${running[@]}"
total=$((workers * (nodes + 10 * branches))) took=$(($(date +%s%N) - began))
cat "$spool/said.1"
for task in /proc/$pid/task/*; do echo "$(cut -c1-8 "$task/comm") $(cut -d' ' -f1 "$task/schedstat")"; done |
    awk -v n=$total '{ t[$1] += $2; all += $2 } END { for (k in t) printf "%s %.0f, ", k, t[k] / n; printf "agent %.0f ns a node\n", all / n }'
echo "$((total * 1000000000 / took)) nodes/s; $(grep VmHWM /proc/$pid/status | xargs); load $(cut -d' ' -f1 /proc/loadavg)"
kill $pid && wait $pid
"$program" describe t --format json | jq -e ".nodes == $total" >/dev/null
