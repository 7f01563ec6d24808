#!/bin/bash
# docs/promises.md, P20: a range that has its majority serves "through any one cut link", and docs/api.md says that any
# node answers for any key. This cuts one link between two nodes of a cell, and then uses JSON and Redis at one of the two.
# It exits 1 if some keys still fail there long after the cut, while the node calls itself ready.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 0
token=$(admin_token)

# Neither end of the cut is the cell's controller, so both go on reporting to it.
controller=$(cellstone ranges | awk '$2 == 1 {print $(NF-3)}' | head -1)
read -r near far _ < <(cellstone ranges | awk '$3 == "default" {print $(NF-2), $(NF-1), $NF}' | head -1 | tr ' ' '\n' | grep -vx "$controller" | xargs)
addr=$(addr_of "$near")

# attempt prints how many of 24 keys failed through JSON, and how many through Redis.
attempt() {
	rm -f "$work"/answer-*
	for i in $(seq 24); do
		curl -s --noproxy '*' -m 8 -o "$work/answer-body-$i" -w '%{http_code}\n' "http://$addr/cellstone.v1.StoreService/Put" \
			-H "Authorization: Bearer $token" -H 'Connect-Timeout-Ms: 5000' --json "{\"key\": \"key-$i\", \"value\": \"v\"}" >"$work/answer-json-$i" &
		timeout 8 redis-cli --no-auth-warning -u "redis://default:$token@$addr" GET "key-$i" >"$work/answer-redis-$i" 2>&1 &
	done
	wait
	echo "$(cat "$work"/answer-json-* | grep -vcx 200) $(cat "$work"/answer-redis-* | grep -c 'REFUSED\|UNKNOWN')"
}

echo "before the cut, failures through JSON and Redis at $near: $(attempt)"
cellstone dev cut "$near" --from "$far" >/dev/null
began=$SECONDS
for pause in 5 15 30; do
	sleep $pause
	failures=$(attempt)
	echo "$((SECONDS - began)) s after $near was cut from $far: $failures of 24"
done
grep -h 'REFUSED\|UNKNOWN' "$work"/answer-redis-* | head -1
echo "readyz of $near: $(curl -s --noproxy '*' -o /dev/null -w '%{http_code}' "http://$addr/readyz")"
cellstone status | head -1
[ "$failures" = "0 0" ]
