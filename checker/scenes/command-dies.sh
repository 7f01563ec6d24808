# The node that serves a failover or a failback dies or freezes in mid command.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record
# taker prints the node that took the latest command. The directory logs each promotion under its own name.
taker() { ask '[.events[] | select(.node != "directory" and (.action | test("fail")))] | max_by(.time).node' events --addr "$(addrs west-1 north-1)"; }
for fault in kill pause; do
	cs dev cut east-1; sleep 2
	pick directory-{east,west,north}
	(sleep 3; cs dev $fault "$(taker)"; [ $fault = pause ] || cs dev restart $picked) &
	must cell failover east-1 --max-loss 5m --json --timeout 45s --addr "$(addrs west-1 north-1)"
	wait $!
	must cell failover east-1 --max-loss 5m --json --timeout 45s --addr "$(addrs directory)"; serving write all 8
	heal
	must cell salvage east-1 --json --forget
	(sleep 1; cs dev kill "$(taker)") &
	must cell failback east-1 --timeout 2m --addr "$(addrs west-1 north-1)"
	wait $!; heal
done
