#!/bin/bash
# One disk of three fills, and its node falls behind by more than the space that it has set aside for its log. The other
# two disks fill too, and one of their nodes restarts.
#
# Two nodes are up to date and have their reserves, so reads must be answered. It exits 1 if they are not, or if
# the lagging node is stuck, which stops reads unless the restarted node happens to have heard from it first.
. "$(dirname "$0")/lib.sh"

for n in 1 2 3; do
	mkdir -p "$CELLSTONE_DIR/data/east-1-n$n"
	mount -t tmpfs -o size=400M tmpfs "$CELLSTONE_DIR/data/east-1-n$n" || no_scene "cannot mount a tmpfs"
done
up_with_reserve --cells 1 --nodes 3 --batch 0 --node-flag=--min-free-space=64MiB --node-flag=--log-size=64MiB

fill() { cat /dev/zero >"$CELLSTONE_DIR/data/$1/ballast" 2>/dev/null; }
unanswered() {
	local failed=0 i
	for i in $(seq 20); do cellstone get "probe-$i" --timeout 1s >/dev/null 2>&1 || failed=$((failed + 1)); done
	echo $failed
}

for i in $(seq 20); do must put "probe-$i" x; done
fill east-1-n3
sleep 3
head -c $((1 << 20)) /dev/urandom >"$work/value"
for i in $(seq 48); do must put "row-$i" --value-file "$work/value"; done

fill east-1-n1
fill east-1-n2
sleep 5
[ "$(unanswered)" = 0 ] || no_scene "reads failed before the restart"

must dev restart east-1-n2
sleep 20
failed=$(unanswered)
echo "20 s after the restart, $failed of 20 keys cannot be read."
cellstone status >"$work/status"
head -20 "$work/status"
[ "$failed" = 0 ] && ! grep node_stuck "$work/status"
