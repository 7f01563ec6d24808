#!/bin/bash
# P8d, and what is left of leads-16. A cut-off home deletes two gift cards, and its backlog overflows. A failover brings
# both back, and a client spends from one at the new home. It exits 1 if the salvage then omits that card's delete.
# Usage: SCRIPT [control]. In the control, nobody spends.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0 --node-flag=--backlog-size=4MiB
for i in $(seq 100); do
	tag="{t$i}"
	[ "$(cellstone locate "$tag" --json | jq -r .home)" = east-1 ] && break
done
east=(--addr "$(addr_of east-1-n1)" --token "$(admin_token)")
for card in used unused; do must "${east[@]}" put "$tag:$card" 100 --wait-remote; done
must dev cut east-1 --from west-1
for card in used unused; do must "${east[@]}" delete "$tag:$card"; done
head -c 1000000 /dev/urandom >"$work/large"
for _ in $(seq 12); do must "${east[@]}" put "$tag:large" --value-file "$work/large"; done

must dev kill east-1
must dev heal
must cell failover east-1 --max-loss 5m --others-stopped
[ "${1:-}" = control ] || must add "$tag:used" --by=-30 --min 0
must dev restart east-1
for _ in $(seq 30); do
	cellstone cell salvage east-1 >/dev/null 2>&1 && break
	sleep 2
done
cellstone cell salvage east-1 --json >"$work/salvage" || no_scene "there is no salvage: $(cat "$work/salvage")"
jq -c '{partial, uncertain, deletes: [(.writes + .maybe_deleted)[] | select(.deleted) | .key]}' "$work/salvage" | tee "$work/deletes"
grep -q ':used"' "$work/deletes" || bug "the salvage omits the delete of the key that was used"
