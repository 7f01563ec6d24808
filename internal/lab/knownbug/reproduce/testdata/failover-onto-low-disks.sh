#!/bin/bash
# A standby must be promoted after its home is lost. The standby is up and holds the data, but its disks have a
# little less than --min-free-space. It exits 1 if the lost cell's keys cannot be read after a failover that accepts any loss.
. "$(dirname "$0")/lib.sh"

up_with_reserve --cells 2 --nodes 3 --batch 0
keys=()
for i in $(seq 20); do
	[ "$(cellstone put "key-$i" v --wait-remote --json 2>/dev/null | jq -r .cell)" = east-1 ] && keys+=("key-$i")
done
must dev disk west-1 --free 450MiB
sleep 3
cellstone put "${keys[0]}" v >/dev/null 2>&1
sleep 5
must dev kill east-1
sleep 3
cellstone status | sed -n '1p;/^HOME/,/^$/p'
cellstone cell failover east-1 --max-loss 5m --accept-unknown-loss --timeout 40s >"$work/said" 2>&1
head -2 "$work/said"
for key in "${keys[@]}"; do { cellstone get "$key" --timeout 5s 2>/dev/null; } & done >"$work/answers"
wait
echo "$(grep -cx v "$work/answers") of east-1's ${#keys[@]} keys can be read"
[ "$(grep -cx v "$work/answers")" = ${#keys[@]} ]
