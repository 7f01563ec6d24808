#!/bin/bash
# docs/limits.md: whatever a node admits can be committed. A peer counts as heard only when a whole frame has arrived,
# so a large entry on a slow link inside a cell looks like a silent leader. The script holds its
# loopback to 100 Mbit/s. It exits 1 if legal writes of 2 MiB fail, or each causes elections.
. "$(dirname "$0")/lib.sh"

ip link set lo up mtu 1500 || exit 2
up --cells 1 --nodes 3 --batch 0
elections() { cellstone status --json | jq '.elections'; }
for i in 1 2 3 4; do head -c 750000 /dev/urandom | base64 -w0 >"$work/value-$i"; done
jq -n --rawfile a "$work/value-1" --rawfile b "$work/value-2" \
	'{ops: [{op: "put", key: "{big}a", value: $a}, {op: "put", key: "{big}b", value: $b}]}' >"$work/txn"

tc qdisc add dev lo root tbf rate 100mbit burst 64k latency 20ms || exit 2
before=$(elections)
sleep 5
echo "elections in 5 s of rest on the slow link: $(($(elections) - before))"
before=$(elections)
failed=0
for i in $(seq 10); do
	began=$(date +%s%N)
	cellstone txn - <"$work/txn" >/dev/null 2>"$work/err"
	code=$?
	echo "write $i: exit $code after $((($(date +%s%N) - began) / 1000000)) ms $(head -1 "$work/err")"
	[ $code = 0 ] || failed=$((failed + 1))
done
sleep 2
elected=$(($(elections) - before))
echo "$failed of 10 writes failed, with $elected elections"
[ $failed = 0 ] && [ $elected -lt 10 ]
