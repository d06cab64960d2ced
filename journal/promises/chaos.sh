#!/usr/bin/env bash
# The runs of `rootline chaos`, by their seeds: chaos.sh PROGRAM FOLDER SEED...
set -u
program=$1 folder=$2
shift 2
python=$(git rev-parse --show-toplevel)/python/.venv/bin/python
export ROOTLINE_PATH_CACHE=$folder/cache
declare -A runs=(
    [701]="--seconds 150 --overlap 3 --stores 3 --lose-copies --backups --tokens --pruned 2 --imports --python $python"
    [702]="--seconds 160 --faults rollbacks"
    [703]="--seconds 160 --faults rollbacks --auto-recover"
    [704]="--seconds 150 --faults links --overlap 4 --query 3"
    [705]="--seconds 120 --faults kills --overlap 3 --pruned 1 --imports"
    [706]="--seconds 215 --faults losses"
    [707]="--seconds 150 --faults bad-reads --backups"
    [708]="--seconds 160 --faults long"
    [709]="--seconds 150 --faults timed-stops"
    [710]="--seconds 170 --faults timed-cuts"
    [711]="--seconds 150 --faults timed-thirds --ingest 6"
    [712]="--seconds 120 --depth 70000 --trunks 24 --memory 256MiB --query 3 --large-events --branchers 1 --heavy 60 --python $python"
    [713]="--seconds 40 --overload --overlap 0 --memory 256MiB --ingest 2"
    [714]="--seconds 150 --faults basic,groups --overlap 4 --ingest 6 --compact 3 --branchers 1"
)
for seed; do
    load=$(cut -d' ' -f1 /proc/loadavg)
    # shellcheck disable=SC2086
    "$program" chaos --seed "$seed" --dir "$folder/$seed" --history "$folder/$seed.jsonl" \
        --writers 4 --readers 3 --relays 4 --trees 8 ${runs[$seed]} >"$folder/$seed.txt" 2>&1
    status=$?
    echo "$seed ended with $status, at loads of $load and $(cut -d' ' -f1 /proc/loadavg)"
    [ $status != 0 ] || rm -rf "${folder:?}/$seed" "$folder/$seed.jsonl"
done
