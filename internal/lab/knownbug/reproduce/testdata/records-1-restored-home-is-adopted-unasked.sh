#!/bin/bash
# A home is restored from old disks while its standby is down. The operator fails the standby over, as the error tells them to.
# The home then answers with a value that a write which waited for the standby had replaced, and accepted jobs are gone.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 1
key=$(key_at east-1) || no_scene "no key is at home in east-1"
standby=$(place "$key" standby)
insist put "$key" old --wait-remote
must dev save-disk east-1
insist put "$key" new --wait-remote
jobs=()
for i in $(seq 24); do
	insist job run --name "job-$i" --cpu 0.01 --json -- sleep 600
	jq -e --arg s "$standby" '.home == "east-1" and .standby == $s' "$work/out" >/dev/null 2>&1 && jobs+=("job-$i")
done
must dev kill "$standby"
must dev restore-disk east-1
sleep 8
cellstone get "$key" --timeout 3s 2>&1 | head -3
insist cell failover "$standby" --max-loss 1h --partial --accept-unknown-loss
cat "$work/out"
within 45 cellstone get "$key" --timeout 3s || gone "the restored home stays closed"
value=$(cat "$work/out")
sleep 20
lost=0
for j in "${jobs[@]}"; do cellstone job status "$j" --json 2>/dev/null | jq -e '.error.code == "unknown_job"' >/dev/null && lost=$((lost + 1)); done
problems
[ "$value" = new ] && [ $lost = 0 ] && gone "the write and the jobs were kept"
bug "with no cell adopt, the key reads \"$value\" after \"new\" was acknowledged with --wait-remote, and $lost of ${#jobs[@]} accepted jobs are unknown"
