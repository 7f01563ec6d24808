#!/bin/bash
# One cell is cut from the two others, and all still reach the directory. Every key is served. It exits 1 if a node's
# status says that keys are out of reach, from which docs/runbook.md leads to a failover that would drop writes.
. "$(dirname "$0")/lib.sh"

up --nodes 3 --batch 0
token=$(admin_token)
east=$(addr_of east-1-n1)
cellstone dev cut east-1 --from west-1 --from north-1 >/dev/null
sleep 12
failed=0
for i in $(seq 30); do cellstone put "key-$i" v >/dev/null 2>&1 || failed=$((failed + 1)); done
verdict=$(cellstone status --addr "$east" --token "$token" | head -1)
echo "$failed of 30 writes failed, and a node of east-1 says: $verdict"
[ $failed = 0 ] || exit 2
! grep -q '^Some keys are out of reach' <<<"$verdict"
