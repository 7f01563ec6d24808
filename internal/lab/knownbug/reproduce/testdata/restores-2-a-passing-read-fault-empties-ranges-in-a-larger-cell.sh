#!/bin/bash
# P22a: machines-1 again, in a cell of the default size. On two of six disks, one table cannot be read for 6 s, and then
# can again, with every byte in place. It exits 1 if some acknowledged keys never serve again.
# Usage: SCRIPT [control]. The control has three nodes, as machines-1 had.
. "$(dirname "$0")/lib.sh"

nodes=6
[ "${1:-}" != control ] || nodes=3
up --cells 1 --nodes "$nodes" --batch 0
for i in $(seq 60); do must put "order-$i" paid; done
mapfile -t faulty < <(cellstone locate order-1 --json | jq -r '.replicas[]' | head -2)
must dev kill "${faulty[@]}"
for node in "${faulty[@]}"; do
	newest=$(ls "$CELLSTONE_DIR/data/$node"/store/*.sst | tail -1)
	must dev disk "$node" --fail-reads "$(basename "$newest")"
done
timeout 3 cellstone dev restart "${faulty[@]}" >/dev/null 2>&1
for node in "${faulty[@]}"; do
	for i in $(seq 100); do
		[ -d "$CELLSTONE_DIR/data/$node/store.damaged" ] && break
		sleep 0.1
	done
done
grep -q 'input/output error' "$CELLSTONE_DIR/logs/${faulty[0]}.log" && grep -q 'input/output error' "$CELLSTONE_DIR/logs/${faulty[1]}.log" || no_scene "no read failed"
sleep 2.5 # The fault goes by name, so a longer one would hit a table of the new store too.
must dev heal
sleep 5
must dev restart "${faulty[@]}"
for _ in $(seq 8); do # That outlasts --dead-after.
	cellstone get order-1 2>/dev/null && exit 0
done
cellstone status | head -8
bug "the keys do not serve again"
