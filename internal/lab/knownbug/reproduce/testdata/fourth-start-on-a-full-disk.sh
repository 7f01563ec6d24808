#!/bin/bash
# docs/promises.md, P22: "Most or all disks are full, and nodes restart on them. Reads are answered". Three nodes have real,
# full disks, and are restarted in turn, as in a rolling upgrade or by a watchdog. It exits 1 if a round of restarts leaves
# keys that cannot be read. The argument is tmpfs (the default) or ext4.
. "$(dirname "$0")/lib.sh"

kind=${1:-tmpfs}
declare -A pid
export CELLSTONE_ADDR=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
start() {
	cellstone node run --insecure --no-cgroups --name "n$1" --domain "rack-$1" --listen "127.0.0.1:740$1" --join "$CELLSTONE_ADDR" \
		--data-dir "$work/n$1/data" --min-free-space 32MiB >>"$work/log-$1" 2>&1 &
	pid[$1]=$!
}
readable() {
	for i in $(seq 12); do { cellstone get "key-$i" --timeout "$1" 2>/dev/null; } & done | grep -cx v
}
for n in 1 2 3; do
	mkdir "$work/n$n"
	if [ "$kind" = ext4 ]; then
		truncate -s 256M "$work/disk-$n" && mkfs.ext4 -q -m 0 "$work/disk-$n" && mount -o loop "$work/disk-$n" "$work/n$n"
	else
		mount -t tmpfs -o size=256M tmpfs "$work/n$n"
	fi || exit 2
	start $n
done
sleep 1
must cell init --addr 127.0.0.1:7401 --timeout 60s
for i in $(seq 12); do must put "key-$i" v --timeout 60s; done
sleep 10

# Another program has filled each disk. It takes whatever is freed, as a log that keeps growing does.
for n in 1 2 3; do
	{ for _ in $(seq 6000); do cat /dev/zero >>"$work/n$n/filler" 2>/dev/null; sleep 0.05; done; } &
	pid[filler-$n]=$!
done
sleep 3
for round in $(seq 9); do
	for n in 1 2 3; do
		kill "${pid[$n]}"
		for _ in $(seq 50); do kill -0 "${pid[$n]}" 2>/dev/null && sleep 0.1; done
		kill -KILL "${pid[$n]}" 2>/dev/null
		wait "${pid[$n]}" 2>/dev/null
		start $n
		sleep 2
	done
	count=$(readable 15s)
	echo "after round $round of restarts, $count of 12 keys can be read, and n1's reserve has $(find "$work/n1/data/reserve" -type f | wc -l) files"
	if [ "$count" != 12 ]; then
		cellstone status --timeout 5s 2>&1 | head -2
		tail -1 "$work/log-1"
		exit 1
	fi
done
