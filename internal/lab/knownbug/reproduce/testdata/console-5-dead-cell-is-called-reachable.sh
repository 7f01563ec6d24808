#!/bin/bash
# For a few seconds after a cell has died, status says that other nodes can reach it.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0
asked=(--addr "$(addr_of west-1-n1)" --token "$(admin_token)")
must dev kill east-1
claims() { cellstone status --json "${asked[@]}" | jq -r .verdict | grep 'but others can'; }
within 6 claims && bug "every node of east-1 is dead, and status says: $(cat "$work/out")"
gone "status never said that others can reach the dead cell"
