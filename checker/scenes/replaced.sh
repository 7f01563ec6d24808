# A machine drops off the network, and is replaced as docs/operations/nodes.md says. Later the network parts {n1, the new n2} from
# {the old n2, n3}, while clients reach both sides.
real_network
echo 4 >/proc/sys/net/ipv4/tcp_retries2 # In this network alone, a dead connection ends within seconds.
up --cells 1 --nodes 3 --batch 0 "${lean[@]}" --node-flag=--dead-after=4s --node-flag=--steady-after=1s
# A packet is known by the group of the process that sends it: 4201 to 4203, and 4204 for the new n2.
ports=([4]=7400)
for i in 1 2 3; do
	ports[i]=$(of east-1-n$i addr | cut -d: -f2)
	setpriv --regid 420$i --clear-groups "$CELLSTONE" dev restart east-1-n$i; heal
done
part() { # SIDE OTHER
	local a b rules=
	for a in $1; do for b in $2; do
		rules+="meta skgid 420$a tcp dport ${ports[b]} drop; meta skgid 420$b tcp dport ${ports[a]} drop; "
	done; done
	mark fault: parted $1 from $2
	nft "flush ruleset; table ip cuts { chain out { type filter hook output priority 0; $rules}; }"
}
record -large 0 -settle 30s
part 2 "1 3 4"
mark fault: replaced east-1-n2
start_twin east-1-n2 "$work/new-disk" 127.0.0.1:7400 setpriv --regid 4204 --clear-groups
sleep 10; must node wait east-1-n2 --addr 127.0.0.1:7400 --timeout 60s
part "1 4" "2 3"; sleep 20
nft flush ruleset; sleep 5
adopt_twin east-1-n2 "$work/new-disk"
SETTLE=60
