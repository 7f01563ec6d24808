#!/bin/bash
# docs/jobs/jobs.md: jobs are accepted in "a fleet whose other cells have been failed over, once they have been silent for 15 s".
# west-1 dies, is failed over, returns for some seconds, and dies again. It exits 1 if none of 8 jobs is accepted 25 s later.
# Usage: SCRIPT [control]. In the control west-1 never returns.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0
must dev kill west-1
must cell failover west-1 --max-loss 5m
if [ "${1:-}" != control ]; then
	must dev restart west-1
	sleep 8
	must dev kill west-1
fi
sleep 25
submit() {
	for i in $(seq 8); do
		cellstone job run --name "$1-$i" --pool checkout --timeout 5s -- true >/dev/null 2>&1 && echo ok &
	done | wc -l
}
accepted=$(submit job)
echo "$accepted of 8 jobs are accepted"
cellstone status | sed '/^$/q'
[ "$accepted" = 0 ] || exit 0
must cell failover west-1 --max-loss 5m
echo "after a second failover, $(submit again) of 8"
bug "jobs are not accepted, and status names no command"
