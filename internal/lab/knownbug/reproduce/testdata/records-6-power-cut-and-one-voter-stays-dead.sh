#!/bin/bash
# A cell of nine loses power, and one voter of its metadata range does not start again. Keys that have no replica on that node are closed too.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 9 --batch 0
five() { cellstone ranges --json | jq -e '.ranges[0].replicas | length == 5'; }
within 90 five || no_scene "the metadata range has no five voters"
must dev up --detach --netem=false
dead=$(cellstone ranges --json | jq -r '.ranges[0].replicas[0]')
keys=()
for k in $(seq -f k%g 40); do
	cellstone locate "$k" --json | jq -e --arg n "$dead" '.replicas | length == 3 and (index($n) | not)' >/dev/null && keys+=("$k")
done
[ ${#keys[@]} -gt 0 ] || no_scene "every key has a replica on $dead"
fill "${keys[@]}"
mapfile -t others < <(cellstone dev list --json | jq -r --arg n "$dead" '.nodes[].name | select(. != $n)')
must dev kill east-1
must dev restart "${others[@]}"
within 75 all_readable "${keys[@]}" && gone "the keys that have no replica on the dead node are served"
closed=$(unreadable "${keys[@]}")
problems
bug "75 s after eight nodes of nine came back, $closed of ${#keys[@]} keys with no replica on the ninth cannot be read"
