#!/bin/bash
# platter-1: after an overflow, a failover and a failback, a salvage lists keys that were created since the failover as maybe_deleted.
# CONTROL=1 leaves out the failback.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0 --node-flag=--backlog-size=1MiB
insist put '{t}/old' 1 --wait-remote
home=$(place '{t}' home) standby=$(place '{t}' standby)
addr=$(addr_of "$home-n1") token=$(admin_token)
must dev pause "$standby"
for i in $(seq 40); do
	curl -fsS -m 5 -o /dev/null --noproxy '*' "http://$addr/cellstone.v1.StoreService/Put" -H "Authorization: Bearer $token" -H 'Content-Type: application/json' \
		-d "{\"key\": \"{t}/big-$i\", \"value\": \"$(head -c 90000 /dev/urandom | base64 -w0)\"}" || no_scene "a put failed"
done
sleep 2
must dev kill "$home"
must dev resume "$standby"
insist cell failover "$home" --max-loss 5m
for i in 1 2 3; do insist put "{t}/order-$i" paid; done
must dev restart "$home"
insist cell salvage "$home"
[ -n "${CONTROL:-}" ] || insist cell failback "$home"
insist put '{t}/order-1' shipped
cellstone cell salvage "$home" --json >"$work/out" 2>/dev/null || no_scene "the salvage was refused"
[ "$(jq .partial "$work/out")" = true ] || no_scene "the backlog did not overflow"
listed=$(jq -c '[.maybe_deleted[]? | [.key, .version]]' "$work/out")
if [ "$listed" != '[]' ]; then
	echo "BUG: nothing was deleted, but orders from after the failover are maybe_deleted: $listed"
	exit 1
fi
gone "no delete is listed"
