# Vouchers are put, deleted and left to expire while a home's backlog overflows: behind narrow links, and then behind dead ones. The home is
# failed over. The salvage comes late, when the keys that the failover brought back have been deleted again, or have expired.
up --nodes 3 --batch 0 "${lean[@]}" "${busy[@]}" --node-flag=--backlog-size=1MiB --node-flag=--ranges-per-node=3
record -rate 250 -large 0 -vouchers
# overflow puts 3 MiB into a range of each of the home's spans, and deletes it.
overflow() {
	local bounds
	for bounds in $(spans_where '.home == "east-1"' | tr , ' '); do
		tool bulk put -keys 24 -size 131072 -middle "$bounds" && tool bulk delete -keys 24 -size 131072 -middle "$bounds" || return
	done
}
for links in narrow dead; do
	sleep 8; cells_may_stop
	for other in west-1 north-1; do
		if [ $links = narrow ]; then cs dev link east-1 $other --delay 40ms --rate 100kbit; else cs dev cut east-1 --from $other; fi
	done
	sleep 4; claim recovers "the homes take large writes" overflow
	cs dev restart "$(controller east-1)"; sleep 3; nap 4
	pick 'cut east-1' 'kill --machine east-1'; cs dev $picked; nap 2
	claim recovers "the failover succeeds" fail_over east-1; serving write all 20
	heal || break
	claim reports "the salvage says that the backlog overflowed" [ "$(ask .partial cell salvage east-1 --timeout 30s)" = true ]
	salvage_all east-1
	must cell failback east-1 --timeout 3m; heal
done
