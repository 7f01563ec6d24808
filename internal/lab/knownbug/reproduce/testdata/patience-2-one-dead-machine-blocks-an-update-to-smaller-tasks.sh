#!/bin/bash
# J7 (arguable): a service fills three nodes, and one dies. The operator shrinks its tasks so that all fit again.
# It exits 1 if the update has replaced nothing after 40 s. With "control" no node dies.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 3
field() { cellstone job status web --json | jq -r "$1"; }
must job run --name web --service --count 3 --cpu 4 --memory 64MiB --wait -- sleep 1000
if [ "${1:-}" != control ]; then
	must dev kill "$(field '.tasks[2].node')"
	for _ in $(seq 40); do [ "$(field .counts.queued)" = 1 ] && break; sleep 1; done
	[ "$(field .counts.queued)" = 1 ] || no_scene "no task was lost"
fi
must job run --name web --service --count 3 --cpu 1 --memory 64MiB -- sleep 1000
for _ in $(seq 40); do
	[ "$(field '.counts.running == 3 and .tasks[0].runs > 1')" = true ] && exit 0
	sleep 1
done
cellstone job status web
bug "the update has replaced no task"
