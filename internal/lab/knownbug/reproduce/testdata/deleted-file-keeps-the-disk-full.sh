#!/bin/bash
# A task holds a scratch file that it has deleted, through a mapping alone. The node counts only files that are in the
# work folder or open for writing, so it leaves that task running, kills a neighbor, and the store refuses writes.
#
# Each node gets a tmpfs of 300 MiB.
. "$(dirname "$0")/lib.sh"

for n in east-1-n1 east-1-n2 east-1-n3; do
	mkdir -p "$CELLSTONE_DIR/data/$n" && mount -t tmpfs -o size=300M,mode=700 cellstone "$CELLSTONE_DIR/data/$n" || exit 2
done
up_with_reserve --tls --cells 1 --nodes 3 --batch 0 --node-flag=--no-cgroups --node-flag=--min-free-space=64MiB
cellstone job run --name report --pool checkout --retries 0 -- sh -c 'head -c 10M /dev/zero >scratch; sleep 100' >/dev/null 2>&1
cat >"$work/sort.py" <<'PY'
import ctypes, os, time
libc, disk = ctypes.CDLL(None), os.statvfs(".")
libc.mmap.restype = ctypes.c_void_p
size = disk.f_bavail * disk.f_frsize - (20 << 20)
fd = os.open("scratch", os.O_CREAT | os.O_RDWR)
os.unlink("scratch")
os.ftruncate(fd, size)
memory = libc.mmap(None, ctypes.c_size_t(size), 3, 1, fd, ctypes.c_long(0))
os.close(fd)
ctypes.memset(memory, 1, size)
time.sleep(100)
PY
sleep 2
for i in 1 2 3; do # No node has the memory for two.
	cellstone job run --name "sort-$i" --pool checkout --memory 5GiB --retries 0 -- /usr/bin/python3 "$work/sort.py" >/dev/null 2>&1
done
sleep 25
cellstone job status sort-1 | head -2
cellstone job status report | head -2
cellstone put order-1 paid && [ "$(cellstone job status report --json | jq -r .state)" = running ] || exit 1
