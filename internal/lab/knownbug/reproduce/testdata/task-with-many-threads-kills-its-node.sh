#!/bin/bash
# Nothing limits a task's processes and threads, and tasks share the node's own allowance of them. The unit in
# docs/deploy.md sets no TasksMax, so systemd gives it its default. When tasks have used that up, the Go runtime of
# the node cannot start a thread, and aborts.
#
# This script stands in for systemd with a pids cgroup of 600 around the fleet. Each task starts at most 700 sleeping
# threads, for 25 s. A node dies only when it needs one more thread, which happens in about one run of three.
# So the script also fails if the tasks have left the nodes no thread to spare.
# It needs the pids controller of cgroups v1 or v2.
. "$(dirname "$0")/lib.sh"

parent=/sys/fs/cgroup/pids$(awk -F: '$2 == "pids" {print $3}' /proc/self/cgroup)
[ -d "$parent" ] || parent=/sys/fs/cgroup
group=$parent/$(basename "$work")
mkdir "$group" && echo 600 >"$group/pids.max" || exit 2
trap 'down; sleep 1; find "$group" -depth -type d -exec rmdir {} +' EXIT
(echo $BASHPID >"$group/cgroup.procs" && up --tls --cells 1 --nodes 3 --batch 0) || exit 2
jobs=$(cellstone token create jobs --role jobs --json | jq -r .token)
cat >"$work/threads.py" <<'PY'
import threading, time
threading.stack_size(64 << 10)
time.sleep(2) # Until the other tasks have started.
end, made = time.time() + 25, 0
while time.time() < end:
    try:
        if made < 700:
            threading.Thread(target=time.sleep, args=(30,), daemon=True).start()
            made += 1
            continue
    except RuntimeError:
        pass
    time.sleep(0.001)
PY
cellstone --token "$jobs" job run --name threads --pool checkout --count 3 --spread domains --memory 256MiB -- /usr/bin/python3 "$work/threads.py"
sleep 5
used=$(cat "$group/pids.current")
echo "The cgroup has $used of its 600 threads."
# Ordinary work goes on: another job, and some writes.
cellstone --token "$jobs" job run --name other --pool checkout --count 6 -- true >/dev/null 2>&1
for i in $(seq 15); do
	for j in 1 2 3 4 5 6 7 8; do cellstone --timeout 1s put "order-$i-$j" paid >/dev/null 2>&1 & done
	wait
	sleep 0.5
done
cellstone job status threads | head -1
cellstone dev list
grep -h -m1 -A2 'failed to create new OS thread\|pthread_create failed' "$CELLSTONE_DIR"/logs/*.log | cut -c1-200
[ "$(cellstone dev list --json | jq '[.nodes[] | select(.process != "running")] | length')" = 0 ] && [ "$used" -lt 570 ]
