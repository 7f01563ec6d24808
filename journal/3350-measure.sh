#!/bin/bash
# 3350-measure.sh PROGRAM NODE_CORES LOAD_CORES ORDERS RATE [NODE_FLAG...]
# Stores so many orders of 1,000 bytes on each of three nodes, and prints the nodes' CPU time for one write at a rate.
set -u
program=$(realpath "$1") node_cores=$2 load_cores=$3 orders=$4 rate=$5
shift 5
dir=$(mktemp -d -p .)
cd "$dir" || exit 1
taskset -c "$node_cores" "$program" dev up --detach --cells 1 --nodes 3 --batch 0 \
	--node-flag=--steady-after=2s --node-flag=--no-disk-reserve "${@/#/--node-flag=}" >/dev/null 2>&1
checkout() { taskset -c "$load_cores" "$program" bench checkout --mode blocking --items 100000 "$@"; }
[ "$orders" = 0 ] || checkout --preload "$orders" --preload-size 1000 --rate 100 --duration 6s >/dev/null 2>&1
nodes=$("$program" status | awk '$NF == "running" { print $(NF-1) }')
ticks() { for pid in $nodes; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
checkout --rate "$rate" --duration 22s >result.txt 2>&1 &
sleep 6
before=$(ticks)
sleep 15
after=$(ticks)
ranges=$("$program" ranges | grep -c default)
wait $!
echo "orders $orders $*: exit $?, $ranges ranges, $(((after - before) * 10000 / 15 / rate)) us; $(grep -E '^(writes|correct)' result.txt | cut -c1-36 | xargs)"
"$program" dev down --destroy >/dev/null 2>&1
cd .. && rm -r "$dir"
