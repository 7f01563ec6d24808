#!/bin/bash
# docs/monitoring.md: can_lose is how many more nodes can fail before a range loses its majority. One disk of three is full,
# so its replicas fall behind, beyond the log. It exits 1 if status says that a node can be lost, and losing one stops reads.
. "$(dirname "$0")/lib.sh"

up_with_reserve --cells 1 --nodes 3 --batch 0 --node-flag=--log-size=8MiB
for i in $(seq 24); do must put "key-$i" v; done
must dev disk east-1-n3 --free 100MiB
sleep 3
head -c 500000 /dev/urandom >"$work/value"
for i in $(seq 100); do must put "large-$i" --value-file "$work/value"; done
sleep 5
cellstone status | head -1
spare=$(cellstone status --json | jq '.cells[0].can_lose')
must dev kill east-1-n1
sleep 15
for i in $(seq 24); do { cellstone get "key-$i" --timeout 5s 2>/dev/null; } & done >"$work/answers"
wait
readable=$(grep -cx v "$work/answers")
echo "can_lose was $spare, east-1-n1 was killed, and $readable of 24 keys can be read"
cellstone status | head -1
[ "$spare" -lt 1 ] || [ "$readable" = 24 ]
