#!/bin/bash
# One node of four dies for a while, and comes back. The other three have twice --min-free-space, which is less than a range.
# That is the default setting in small: --min-free-space is 512 MiB, and a range splits at 1 GiB.
#
# The repair sends them snapshots that do not fit. The half-written files must not stay: once the dead node is back, every
# node must have its free space again, and the cell must take writes. It exits 1 if it does not.
. "$(dirname "$0")/lib.sh"

up_with_reserve --cells 1 --nodes 4 --domains 4 --batch 0 \
	--node-flag=--dead-after=5s --node-flag=--min-free-space=12MiB --node-flag=--memtable-size=4MiB \
	--node-flag=--log-size=32MiB

echo "Storing 256 MiB, which is about 32 MiB in each of 8 ranges."
head -c $((1 << 20)) /dev/urandom >"$work/value"
for i in $(seq 256); do
	must put "row-$i" --value-file "$work/value"
done
sleep 10

refused() {
	local n=0
	for i in $(seq 20); do cellstone put "probe-$i" x --timeout 2s >/dev/null 2>&1 || n=$((n + 1)); done
	echo $n
}
staged() { for n in 1 2 3; do echo -n "n$n=$(du -sm "$CELLSTONE_DIR/data/east-1-n$n/store/staging" | cut -f1)MiB "; done; echo; }

cellstone dev disk east-1-n1 east-1-n2 east-1-n3 --free 24MiB >/dev/null
sleep 3
echo "With 24 MiB free on each disk, $(refused) of 20 writes fail."

cellstone dev kill east-1-n4 >/dev/null
sleep 25
echo "One node has been dead for 25 s. Staged files: $(staged)"

cellstone dev restart east-1-n4 >/dev/null
sleep 60
failed=$(refused)
echo "It has been back for 60 s. Staged files: $(staged)"
echo "$failed of 20 writes fail."
cellstone put probe-1 x --timeout 2s
cellstone status | head -20
[ "$failed" = 0 ]
