#!/bin/bash
# docs/operations.md, "Retire a node": `node drain` "waits until it holds nothing". A batch task runs on the node.
# It exits 1 if the command says that the node can be stopped while the task still runs there.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 2 --node-flag=--no-cgroups
must job run --name report -- sleep 600
running_on() { cellstone job status report --json | jq -r '.tasks[]? | select(.state == "running") | .node'; }
for _ in $(seq 60); do
	node=$(running_on)
	[ -n "$node" ] && break
	sleep 1
done
[ -n "$node" ] || no_scene "the task did not start"

said=$(cellstone node drain "$node" --timeout 20s 2>&1)
[[ $said == *"can be stopped"* ]] && [ "$(running_on)" = "$node" ] || exit 0
echo "a task still runs on $node, and node drain says: $said"
exit 1
