#!/bin/bash
# docs/promises.md, P13: a task that is lost runs again within 30 s if there is room. Here a service runs on
# batch nodes that have no fault at all, and the fault is among the storage nodes. The argument chooses it:
#   low-space   every storage node has under --min-free-space, and the scheduler's node is restarted
#   jobs-range  two nodes die that hold one range of the table (jobs); the metadata range keeps its majority
#   metadata    one rack of three goes dark, and one other node is restarted
#   pause       three voters of the metadata range are paused for 4 s (a control, in which no task may even restart)
# It exits 1 if a task is not running 40 s after the fault.
. "$(dirname "$0")/lib.sh"

fault=${1:?low-space, jobs-range, metadata or pause}
shape=(--cells 1 --directory --nodes 6)
[ "$fault" = jobs-range ] && shape=(--cells 1 --directory --nodes 9)
up_with_reserve "${shape[@]}" --batch 2 --node-flag=--no-cgroups
for i in $(seq 12); do must put "key-$i" v; done
touch "$work/ticks" && chmod 666 "$work/ticks"
cellstone job run --name shop --service --count 4 -- \
	sh -c "for i in \$(seq 400); do echo \$CELLSTONE_TASK \$CELLSTONE_LEASE_EPOCH \$(date +%s%3N) >>$work/ticks; sleep 0.5; done" >/dev/null || exit 2
sleep 3
running() { awk -v since=$(($(date +%s%3N) - 2500)) '$3 > since { seen[$1] } END { print length(seen) }' "$work/ticks"; }
[ "$(running)" = 4 ] || exit 2

ranges=$(cellstone ranges --json)
nodes=$(cellstone dev list --json)
metadata=$(jq -c '.ranges[] | select(.cell == "east-1" and .id == 1)' <<<"$ranges")
case $fault in
low-space)
	mapfile -t storage < <(jq -r '.nodes[] | select(.cell == "east-1" and .pool == "checkout") | .name' <<<"$nodes")
	must dev disk "${storage[@]}" --free 450MiB
	sleep 3
	cellstone dev restart "$(cellstone ranges --json | jq -r '.ranges[] | select(.cell == "east-1" and .id == 1) | .leader')" >/dev/null || exit 2
	;;
jobs-range)
	# Of the ranges of (jobs), the one that has grown holds this job.
	sleep 12
	mapfile -t victims < <(cellstone ranges --json | jq -r '[.ranges[] | select(.table == "(jobs)")] | max_by(.bytes) | .replicas[:2][]')
	echo "killing ${victims[*]}; the metadata range is on $(jq -r '.replicas | join(" ")' <<<"$metadata")"
	must dev kill "${victims[@]}"
	;;
metadata)
	# Only the rack's storage nodes go, so that every task's machine stays well.
	read -r rack < <(jq -r --argjson m "$metadata" '[.nodes[] | select(.name | IN($m.replicas[]))] | group_by(.domain) | max_by(length)[0].domain' <<<"$nodes")
	mapfile -t victims < <(jq -r --arg d "$rack" '.nodes[] | select(.cell == "east-1" and .pool == "checkout" and .domain == $d) | .name' <<<"$nodes")
	must dev kill "${victims[@]}"
	sleep 3
	other=$(jq -r --argjson m "$metadata" --arg d "$rack" '[.nodes[] | select(.domain != $d and (.name | IN($m.replicas[])))][0].name' <<<"$nodes")
	echo "${victims[*]} are dark, and $other restarts"
	cellstone dev restart "$other" --timeout 5s >/dev/null 2>&1
	;;
pause)
	mapfile -t victims < <(jq -r '([.leader] + (.replicas - [.leader]))[:3][]' <<<"$metadata")
	must dev pause "${victims[@]}"
	sleep 4
	must dev resume "${victims[@]}"
	;;
*) exit 2 ;;
esac
sleep 40

left=$(running)
leases=$(awk '{ seen[$1 " " $2] } END { print length(seen) }' "$work/ticks")
for i in $(seq 12); do { cellstone get "key-$i" --timeout 3s 2>/dev/null; } & done >"$work/answers"
wait
echo "40 s after the fault, $left of 4 tasks run, on $leases leases in all, and $(grep -cx v "$work/answers") of 12 keys can be read"
cellstone status | head -1
cellstone job status shop --timeout 5s 2>&1 | head -2
[ "$left" = 4 ] && { [ "$fault" != pause ] || [ "$leases" = 4 ]; }
