#!/bin/bash
# A node is stopped in a planned way. Status often says that it is running, but stuck, for as long as it is down.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 0
for node in east-1-n{1,2,3}{,,}; do
	must dev stop "$node"
	sleep 2
	cellstone status --json | jq -e '.problems[] | select(.code == "node_stuck").message' && bug "$node has stopped, and is called stuck"
	must dev restart "$node"
	must node wait "$node" --timeout 60s
done
gone "no stopped node was called stuck"
