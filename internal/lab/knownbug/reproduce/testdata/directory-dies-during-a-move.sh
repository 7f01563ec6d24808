#!/bin/bash
# Cells are meant to be independent. docs/cells.md: "A home goes on while it can reach the directory or its span's
# standby". The directory is killed while a drain has a span frozen. Both cells stay well, and in touch.
# It exits 1 if keys cannot be read 30 s later, and 2 if it missed the freeze. With the argument "status", it exits 1 only
# if status does not say that keys are out of reach.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0
for i in $(seq 20); do must put "key-$i" v; done
must dev link east-1 directory --delay 150ms
mapfile -t directory < <(cellstone dev list --json | jq -r '.nodes[] | select(.cell == "directory") | .pid')
{ sleep 1; cellstone cell drain east-1 --detach; } >/dev/null 2>&1 &
timeout 60 tail -qn0 -F "$CELLSTONE_DIR"/logs/directory-*.log 2>/dev/null >"$work/said" &
listener=$!
for _ in $(seq 3000); do
	grep -q 'span frozen.*table=default' "$work/said" && break
	sleep 0.01
done
sleep 0.17 # The home hears of it.
kill -KILL "${directory[@]}"
kill "$listener"
wait
grep -q 'span frozen.*table=default' "$work/said" && ! grep -q 'span moved.*table=default' "$work/said" || exit 2
sleep 30
for i in $(seq 20); do { cellstone get "key-$i" --timeout 5s 2>&1 | head -1; } & done >"$work/answers"
wait
failed=$(grep -cvx v "$work/answers")
echo "30 s after the directory died, $failed of 20 keys cannot be read"
grep -vx v "$work/answers" | head -1
cellstone status | head -1 | tee "$work/verdict"
[ "$failed" = 0 ] || { [ "${1:-}" = status ] && ! grep -q 'cells go on\|is healthy\|is serving' "$work/verdict"; }
