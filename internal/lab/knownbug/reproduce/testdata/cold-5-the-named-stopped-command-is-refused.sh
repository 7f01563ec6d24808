#!/bin/bash
# P20f: status names "the command that ends the wait".
# west-1 was failed over with --partial, and the rest of the fleet restarts. It exits 1 if the --stopped command that status names is refused.
# Usage: SCRIPT [control]. In the control no span was left behind.
. "$(dirname "$0")/lib.sh"


up --cells 2 --nodes 3 --batch 0
[ "${1:-}" = control ] || must table create carts --no-standby
must dev kill west-1
must cell failover west-1 --max-loss 2m --partial
must dev restart directory east-1
sleep 8
named=$(cellstone status --json | jq -r '.problems[].message' | grep -o 'cell failover west-1[^`]*--stopped[^`]*' | head -1)
[ -n "$named" ] || no_scene "status names no such command"
# shellcheck disable=SC2086
cellstone $named || bug "the command that status names is refused"
