#!/bin/bash
# docs/promises.md, P16: when a cell is lost, its neighbors keep 90% of their own traffic, if their own peak fits. The
# drill `stampede` is the only check of that. Here it gets four cores in all, and a capacity that they cannot give, so
# the promise cannot be judged, and the drill must not pass. It exits 1 if the drill passes although it measures a miss.
. "$(dirname "$0")/lib.sh"

cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')
taskset -c "$cores" cellstone drill stampede --cells 4 --cores -1 --capacity 12000 --only cell --out "$work/drill" --json \
	>"$work/report" 2>"$work/progress"
jq -e .passed "$work/report" >/dev/null || {
	tail -3 "$work/progress"
	exit 0
}
missed=$(jq -r '.missed_targets[]?' "$work/report" | grep 'own traffic') || no_scene "the neighbors kept their traffic"
echo "the drill passed, and measured: $missed"
exit 1
