#!/usr/bin/env bash
# Runs one of six parts of the fleet's table on a quiet machine with 32 cores, and prints a summary.
#
#     ROOTLINE=target/release/rootline WORK=/dev/shm table.sh 1
set -u
out=$(mktemp -d)
run() { # Its name, cores and first port, and the arguments of stress.py.
    timeout 190 taskset -c "$2" python3 "$(dirname "$0")/stress.py" --quick --port "$3" "${@:4}" >"$out/$1" 2>&1 &
}
both() {
    run 10000 0-19 25000 --trees 10000 --writers 10000 --partitions 0 --interval 4000 "$@"
    run 1000 20-31 25100 "$@"
}
case $1 in
1) both --seconds 50 20:kill 33:back ;;
2) both --seconds 95 20:roll ;;
3) both --seconds 42 20:cold ;;
4) both --seconds 62 20:pause 40:slower ;;
5) run wide 0-15 25000 --ingest 12 --trees 2 --partitions 48 --writers 1200 --rate 60000 --seconds 45 22:hiccups
   run limp 16-31 25100 --seconds 45 20:limp ;;
6) run large 0-31 25000 --trees 300 --writers 2000 --rate 20000 --seconds 32 --bench=--large-nodes\ --restart-every=10 20:none ;;
esac
wait
for file in "$out"/*; do
    echo "== $(basename "$file"). Second:rate/takeovers/requests a second/throttled/ingest's cores"
    awk '/^ *[0-9]+ s /{ gsub(/[()]/, " "); if ($1 >= 20) printf "%s:%s/%s/%.0fk/%s/%s ", $1, $3, $5, $7 / 1000, $13, $19 } END { print "" }' "$file"
    grep -vE '^ *[0-9]+ s |^--' "$file" | sed -E "s/'[a-z ]+': //g; s/ requests to create//; s/ more / /g; s/longest in each second/waits/; s/ p99 under 1.5 s from/ normal from/; s/(serving|\/s|ingest| of the rate)//g; s/  +/ /g" | tail -n 12 | cut -c-200
done
rm -r "$out"
