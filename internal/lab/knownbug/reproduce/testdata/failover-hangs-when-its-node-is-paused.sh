#!/bin/bash
# The node that serves "cell failover" is paused just after it has taken the request. The failover itself ends in about
# 10 s, and the command knows other nodes. It exits 1 if the command does not report the result within 60 s.
. "$(dirname "$0")/lib.sh"

up --nodes 3 --batch 0
token=$(admin_token)
addrs=$(cellstone dev list --json | jq -r '[.nodes[] | select(.cell == "west-1")] + [.nodes[] | select(.cell == "north-1")] | map(.addr) | join(",")')
cellstone dev kill east-1 >/dev/null

began=$SECONDS
cellstone cell failover east-1 --max-loss 5m --timeout 60s --addr "$addrs" --token "$token" >"$work/out" 2>&1 &
command=$!
for _ in $(seq 300); do grep -q Fencing "$work/out" && break; sleep 0.1; done
sleep 3

# Find the node to which the command has its connection open.
port=$(ss -Htnp state established | grep "pid=$command," | awk '{print $4}' | head -1)
node=$(cellstone dev list --json | jq -r --arg a "$port" '.nodes[] | select(.addr == $a) | .name')
[ -n "$node" ] || no_scene "the command's connection was not found"
cellstone dev pause "$node"

for _ in $(seq 50); do
	cellstone status --json 2>/dev/null | jq -e '.failovers | length > 0' >/dev/null && break
	sleep 1
done
echo "status showed the finished failover after $((SECONDS - began)) s"
wait $command
code=$?
echo "the command exited $code after $((SECONDS - began)) s:"
tail -3 "$work/out"
[ $code = 0 ]
