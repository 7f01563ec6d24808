#!/bin/bash
# docs/cli.md: a write with --wait-remote exits 4 only "if the standby does not confirm in time". The link between two
# cells is slow, so the stream flows a few seconds behind, as at the peak. The argument says what then waits for the standby:
#   put   an order with --timeout 30s, in a range that others write to as well
#   jobs  four jobs, each with --timeout 30s
# It exits 1 if any of them fails, though the standby is far less than 30 s behind.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 1 --node-flag=--no-cgroups
for i in $(seq 50); do
	tag="{shop-$i}"
	[ "$(cellstone put "${tag}stock" 0 --json 2>/dev/null | jq -r .cell)" = east-1 ] && break
done
east=(--addr "$(cellstone dev list --json | jq -r '.nodes[0].addr')" --token "$(admin_token)")
must dev link east-1 west-1 --delay "${2:-1s}"
sleep 8
case ${1:?put or jobs} in
put)
	for _ in $(seq 400); do
		[ -e "$work/done" ] && break
		curl -s -H "Authorization: Bearer ${east[3]}" -H 'Content-Type: application/json' -d "{\"key\": \"${tag}stock\", \"value\": \"1\"}" \
			"http://${east[1]}/cellstone.v1.StoreService/Put" -w '\n'
		sleep 0.1
	done >"$work/others" &
	sleep 5
	grep -q version "$work/others" || exit 2
	began=$SECONDS
	cellstone put "${tag}order" paid --wait-remote --timeout 30s "${east[@]}" 2>&1 | head -1 >"$work/answers"
	echo "after $((SECONDS - began)) s: $(cat "$work/answers")"
	touch "$work/done"
	;;
jobs)
	for i in 1 2 3 4; do { cellstone job run --name "job-$i" --timeout 30s -- true 2>&1 | head -1; } & done >"$work/answers"
	wait
	cat "$work/answers"
	;;
esac
wait
cellstone status | sed -n '/^HOME/,/^$/p'
! grep -q '^error' "$work/answers"
