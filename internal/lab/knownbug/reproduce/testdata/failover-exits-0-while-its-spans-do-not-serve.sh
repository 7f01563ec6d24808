#!/bin/bash
# docs/promises.md, P8, and the command's own help: "cell failover" exits 0 only once the new homes serve the spans. Here
# a promoted range loses its majority, and the command is repeated, as after a lost reply. It exits 1 if the repeat
# exits 0 while promoted keys are refused.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 6 --batch 0
keys=()
for i in $(seq 40); do
	[ "$(cellstone put "key-$i" v --json | jq -r .cell)" = east-1 ] && keys+=("key-$i")
done
sleep 2
cellstone dev kill east-1 >/dev/null
must cell failover east-1 --max-loss 5m

# Two nodes of six leave the metadata range, which has five voters, its majority.
read -r first second < <(cellstone ranges | awk '$1 == "west-1" && $3 == "default" {print $(NF-1), $NF}' | head -1)
cellstone dev kill "$first" "$second"
sleep 5
cellstone cell failover east-1 --max-loss 5m --timeout 30s
code=$?
for key in "${keys[@]}"; do { cellstone get "$key" --timeout 5s >/dev/null 2>&1 || echo "$key"; } & done >"$work/failed"
wait
failed=$(wc -l <"$work/failed")
echo "the repeat exited $code, and $failed of the ${#keys[@]} promoted keys cannot be read"
[ "$failed" -gt 0 ] || exit 2
[ $code != 0 ]
