#!/bin/bash
# docs/cells.md: "A --wait-remote write ... succeeds once the stream has come as far as that request". One link is cut,
# between east-1 and north-1, and west-1 is drained. A key's home is east-1 and its standby west-1, and those two are well.
# It exits 1 if writes that wait for the standby fail, although remote reads show them there.
# Usage: SCRIPT [no-cut | no-drain]. Both are controls.
. "$(dirname "$0")/lib.sh"

up --nodes 3 --batch 0
place() { cellstone locate "$1" --json | jq -r '.home + " " + .standby'; }
for i in $(seq 200); do
	key=order-$i
	[ "$(place "$key")" = "east-1 west-1" ] && break
done
[ "$(place "$key")" = "east-1 west-1" ] || no_scene "no key is copied from east-1 to west-1"
[ "${1:-}" = no-cut ] || must dev cut east-1 --from north-1
sleep 20 # The directory can long have known of the cut.
must put "$key" 0 --wait-remote
[ "${1:-}" = no-drain ] || must cell drain west-1 --detach

failed=0 count=0 began=$SECONDS times=
while ((SECONDS < began + ${LENGTH:-45})); do
	count=$((count + 1))
	if cellstone put "$key" "$count" --wait-remote --timeout 5s >"$work/answer" 2>&1; then
		sleep 0.5
	elif [ "$(cellstone get "$key" --max-lag 2s --json | jq -r .value)" = "$count" ]; then
		failed=$((failed + 1)) times+=" $((SECONDS - began))"
		cp "$work/answer" "$work/failure"
	fi
done
echo "$failed of $count writes gave up after 5 s, though their standby had them. They ended at these seconds:$times"
[ "$failed" = 0 ] || head -2 "$work/failure"
[ "$failed" -lt 3 ] || bug "writes failed although their standby had them"
