#!/bin/bash
# docs/jobs/tasks.md: "The node keeps tasks from the memory and the disk space that its store needs". Each of three machines has
# one file system for the data folder and /var/tmp. A batch job writes scratch files there, and ends.
# It exits 1 if the store still refuses writes 15 s after the job has ended.
. "$(dirname "$0")/lib.sh"

export CELLSTONE_ADDR=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
for n in 1 2 3; do
	mkdir "$work/n$n" && mount -t tmpfs -o size=300M,mode=755 tmpfs "$work/n$n" && mkdir -m 1777 "$work/n$n/tmp" || exit 2
	unshare --mount --propagation private sh -c 'mount --bind "$0" /var/tmp && exec "$@"' "$work/n$n/tmp" \
		cellstone node run --ranges-per-node=2 --insecure --no-cgroups --name "n$n" --domain "rack-$n" --listen "127.0.0.1:740$n" --join "$CELLSTONE_ADDR" \
		--data-dir "$work/n$n/data" --min-free-space 64MiB >"$work/log-$n" 2>&1 &
done
sleep 1
must cell init --addr 127.0.0.1:7401 --timeout 60s
must put order-1 paid --timeout 60s

cellstone job run --name sort --pool checkout --count 3 --spread domains --retries 0 -- \
	sh -c 'for i in $(seq 60); do head -c 4M /dev/zero >/var/tmp/sort-$CELLSTONE_TASK-$i || exit 1; sleep 0.1; done' >/dev/null || exit 2
cellstone job wait sort --timeout 60s >/dev/null 2>&1
sleep 15
cellstone job status sort | head -2
echo "n1 has $(df --output=avail -BM "$work/n1" | tail -1 | tr -d ' ') free, and its /var/tmp holds $(du -sm "$work/n1/tmp" | cut -f1)M"
cellstone put order-2 paid 2>&1 | head -1
[ "${PIPESTATUS[0]}" = 0 ]
