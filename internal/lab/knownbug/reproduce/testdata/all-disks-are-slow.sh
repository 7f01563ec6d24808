#!/bin/bash
# Slow nodes must not be mistaken for dead ones. docs/sick-nodes.md: it is not sickness if "all nodes are
# slow together". Every disk's syncs take 1.1 s, as when shared storage is throttled. No node dies, and no link is cut.
# It exits 1 if keys cannot be read 30 s later, or if every node fails /readyz while the cell serves.
. "$(dirname "$0")/lib.sh"

up_with_reserve --cells 1 --nodes 3 --batch 0
for i in $(seq 6); do must put "key-$i" v; done
mapfile -t addrs < <(cellstone dev list --json | jq -r '.nodes[].addr')
must dev disk east-1 --sync-delay 1.1s
for i in $(seq 6); do cellstone put "key-$i" v --timeout 5s >/dev/null 2>&1; done &
sleep 30
wait
for i in $(seq 6); do { cellstone get "key-$i" 2>/dev/null; } & done >"$work/answers"
wait
readable=$(grep -cx v "$work/answers")
cellstone put key-1 v 2>&1 | head -1
ready=$(for addr in "${addrs[@]}"; do curl -s -o /dev/null -w '%{http_code}\n' "http://$addr/readyz"; done | grep -cx 200)
echo "$readable of 6 keys can be read, and $ready of 3 nodes are ready"
cellstone status | head -1
[ "$readable" = 6 ] && [ "$ready" -gt 0 ]
