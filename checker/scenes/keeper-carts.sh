# A cell with a durable inventory dies while its standbys are behind. The other cells must go on selling, before and after its failover.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
durable_shop 15s; needs_keepers
shuffle west-1 north-1
for behind in $shuffled; do
	cs dev link east-1 $behind --delay 40ms --rate 50kbit; sleep 5; nap 4
	cells_may_stop
	pick 'cut east-1' 'kill --machine east-1'; cs dev $picked; sleep 2; serving carts west-1,north-1 8
	claim recovers "the failover succeeds" fail_over east-1
	claim unaided "durable shards reopen without their old cell" within 60 shards_open; serving carts west-1,north-1 8
	heal
	salvage_all east-1
	must cell failback east-1 --timeout 2m; heal; serving carts all 7
done
