#!/bin/bash
# A cell is lost for good, and is failed over and forgotten as the runbook says. The runbook's check for the day before
# the peak must then be able to pass, and the loop of operations.md must be able to restart the fleet.
#
# It exits with 1 if either cannot, with 0 if both can, and with 2 if it could not set the scene.
. "$(dirname "$0")/lib.sh"

up --batch 0 --node-flag=--memory=256MiB --nodes 3
# As on real machines, the command line is given addresses. In a local fleet it would add the nodes that it has started.
token=$(admin_token)
addr=$(cellstone status --json | jq -r '.nodes[] | select(.name == "east-1-n1").addr')
ask() { cellstone --addr "$addr" --token "$token" "$@"; }
ask status >/dev/null
must dev kill north-1
must cell failover north-1 --max-loss 1m
must cell forget north-1 --accept-loss
for _ in $(seq 60); do ask status --json | jq -e .settled >/dev/null && break; sleep 1; done
sleep 5
ask status --json >"$work/status"
jq -e .settled "$work/status" >/dev/null || no_scene "the fleet did not settle"
bad=0
jq -r '.verdict, "  " + .problems[].message' "$work/status"
jq -e '.settled and .problems == []' "$work/status" >/dev/null || bad=1
for node in $(jq -r '.nodes[].name, .directory.nodes[]?.name' "$work/status"); do
  ask node wait "$node" --timeout 15s >/dev/null 2>&1 && continue
  echo "the restart loop stops at $node, and node remove says: $(ask node remove "$node" 2>&1 | head -1)"
  bad=1
  break
done
exit $bad
