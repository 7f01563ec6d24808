#!/bin/bash
# A batch node's disk hangs, while its process and its network stay well. It goes on renewing its leases, so
#  1. a service's task that has died there is shown as running for ever, and is not replaced, and
#  2. a new task that has files is given to it, and never starts,
# although the other batch node has room for both. The disk is an ext4 image, which fsfreeze stops.
. "$(dirname "$0")/lib.sh"

disk=$CELLSTONE_DIR/data/east-1-b1
truncate -s 2G "$work/disk.img" && mkfs.ext4 -q "$work/disk.img" && mkdir -p "$disk" && mount -o loop "$work/disk.img" "$disk" || exit 2
trap 'fsfreeze -u "$disk" 2>/dev/null; down' EXIT
up_with_reserve --tls --cells 1 --nodes 3 --batch 2 --node-flag=--no-cgroups
cellstone job run --name web --service --count 2 --cpu 0.1 --wait -- sleep 600 >/dev/null 2>&1
pid=$(cellstone job status web --json | jq '.tasks[] | select(.node == "east-1-b1") | .pid')

fsfreeze -f "$disk" || exit 2
kill -9 "$pid"
echo data >"$work/input"
printf 'name: report\ncount: 2\nspread: domains\ncommand: [cat, input]\nfiles: [{source: %s, sha256: "%s"}]\n' \
	"$work/input" "$(sha256sum <"$work/input" | cut -c1-64)" >"$work/report.yaml"
cellstone job run "$work/report.yaml" >/dev/null 2>&1
sleep 60

echo "Process $pid was killed 60 s ago. It $([ -e "/proc/$pid" ] && echo exists || echo 'is gone')."
cellstone job status web
cellstone job status report
cellstone status | head -3
[ "$(cellstone job status web --json | jq "[.tasks[] | select(.pid == $pid)] | length")" = 0 ] && [ "$(cellstone job status report --json | jq -r .state)" = succeeded ]
