#!/bin/bash
# docs/promises/README.md, P17: no range that keeps its majority goes without a write for more than 300 ms. One of three nodes
# loses 10% of the packets between it and its peers, and another is killed. It exits 1 if some range stalls for longer.
# The kernel drops the packets, so that a change to TCP's options shows. `cellstone dev slow` may only imitate TCP.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 0
port=$(addr_of east-1-n3 | cut -d: -f2)
pid=$(cellstone dev list --json | jq '.nodes[] | select(.name == "east-1-n3") | .pid')

# The set has the dialers' ports of the connections that will lose packets. The benchmark runs in a group of its own. Every
# connection that anything else opens from now on is in the set, so that a node cannot escape the loss by dialing again.
clients=4242
nft -f - <<RULES || no_scene "the kernel cannot note the ports of new connections"
table inet lossy {
	set ports {
		type inet_service
		flags dynamic
	}
	chain output {
		type filter hook output priority 0;
		tcp flags & (syn | ack) == syn meta skgid != $clients add @ports { tcp sport }
	}
}
RULES

# No client is connected yet. These are the dialers' ports of the connections to the node and from it.
ports=$(ss -Htnp | awk -v port=":$port$" -v own="pid=$pid," '($5 ~ port || index($6, own)) && $4 !~ port { sub(/.*:/, "", $4); print $4 }' | paste -sd,)
nft "add element inet lossy ports { $ports }" || no_scene "the node has no connections"

setpriv --regid "$clients" --clear-groups \
	cellstone bench checkout --mode blocking --rate 1000 --items 10000 --duration 28s --out "$work/result.json" >/dev/null 2>&1 &
sleep 3
nft -f - <<RULES || no_scene "the kernel cannot drop packets at random"
table inet lossy {
	chain input {
		type filter hook input priority 0;
		tcp sport @ports numgen random mod 100 < 10 drop
		tcp dport @ports numgen random mod 100 < 10 drop
	}
}
RULES
sleep 5
must dev kill east-1-n2
wait
stall=$(jq -e '.longest_stall_ms | floor' "$work/result.json") || no_scene "the benchmark left no result"
echo "a range took no write for $stall ms"
[ "$stall" -le 300 ]
