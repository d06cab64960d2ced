#!/usr/bin/env bash
# Scores the chosen method, its rivals, and the chosen method without each of its parts: compare.sh FIRST_SEED ROUNDS
set -euo pipefail
cd "$(dirname "$0")"
statistics=../../../crates/engine/query/src/triage/causes/statistics
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
cp -r Cargo.toml src "$work"
cp -r "$statistics" "$work/original"
sed -i 's|"\.\./[^"]*/statistics/|"../statistics/|' "$work/src/main.rs"

score() { # name, method, and a sed script for the statistics
    rm -rf "$work/statistics"
    cp -r "$work/original" "$work/statistics"
    sed -i -E "$3" "$work"/statistics/*.rs
    if [ -n "$3" ] && diff -r "$work/original" "$work/statistics" >/dev/null; then echo "$1: the change no longer applies"; return; fi
    echo "== $1"
    RUSTFLAGS=-Awarnings cargo run --quiet --release --manifest-path "$work/Cargo.toml" -- "$2" "$first" "$rounds"
}

first=$1 rounds=$2
score "chosen" chosen ''
score "the last fault" last-fault ''
score "faults on every path" every-path ''
score "each fault node a trial" fault-trials ''
score "each run a trial" chosen 's/take_while\(\|fault\| !shared.contains\(&fault.node\)\)/take_while(|_| true)/'
score "no matching by depth" chosen 's/(NEIGHBOURS: f64 =) .*/\1 1.0;/'
score "no ends" chosen 's/trails\(&evidence.ends,/trails(\&[],/'
score "no ancestors" chosen 's/trails\(&ancestors,/trails(\&[],/'
score "no least odds ratio" chosen 's/(LEAST_ODDS_RATIO: f64 =) .*/\1 1.0;/'
score "no refinement" chosen 's/(MOST_REFINEMENTS: usize =) .*/\1 0;/'
NAMED_TARGETS=1 score "targets with names" chosen ''
NAMED_TARGETS=1 score "those, without families" chosen 's/\(first.name != fault.name\)/false/'
score "no spans" chosen 's/\{ least << span \}/{ u32::MAX }/'
score "a claim costs 3" chosen 's/(const CLAIM_COST: f64 =) .*/\1 3.0;/'
