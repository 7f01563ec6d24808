#!/bin/bash
# A cell is lost for good while it is home to a span that has no standby. The operator must be able to give that span up:
# a new cell can then take the name, the keys can be written again, and the other tables can be backed up.
# It exits 1 while that is impossible, 0 once the documented steps do it, and 2 if the setup failed.
# If the fix adds a step or a flag, add it beside "cell forget" below.
# With the argument "control" the fleet has no such span, and the same steps work.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 0
[ "${1:-}" = control ] || cellstone table create carts --no-standby >/dev/null 2>&1 || no_scene "table create"
table=$([ "${1:-}" = control ] && echo default || echo carts)
CELLSTONE_TOKEN=$(admin_token)
export CELLSTONE_TOKEN
addr=$(cellstone status --json | jq -r '.nodes[] | select(.name == "east-1-n1") | .addr')
others=$(cellstone status --json | jq -r '[.nodes[] | select(.cell == "west-1") | .addr] | join(",")')

cellstone dev kill east-1 >/dev/null
cellstone cell failover east-1 --max-loss 5m --partial >/dev/null 2>&1 || no_scene "failover"
cellstone cell forget east-1 --accept-loss || no_scene "forget"
cellstone dev wipe east-1 >/dev/null 2>&1
cellstone dev restart east-1 --timeout 5s >/dev/null 2>&1
cellstone cell init --addr "$addr" --nodes 3 --timeout 30s 2>&1 | tail -2
sleep 20

cellstone status --addr "$others" | sed '/^$/q'
echo "The new cell says:"
cellstone status --addr "$addr" | sed '/^$/q'
failed=0
for i in $(seq 9); do cellstone put "k$i" v --table "$table" --addr "$others" --timeout 1s >/dev/null 2>&1 || failed=$((failed + 1)); done
echo "$failed of 9 writes to the table $table failed"
cellstone backup create "$work/backup" --addr "$others" --timeout 20s 2>&1 | tail -3
[ $failed = 0 ]
