# A cell with a durable inventory sells behind narrow links, is lost and is failed over: once cut off, and once dead. Its shards must
# reopen while it is still away, with every order, cancel and expiry that anybody was shown, and with its customers' keys.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
durable_shop 15s
serving carts all 7
shuffle cut kill
for fault in $shuffled; do
	cs dev link east-1 west-1 --delay 40ms --rate 300kbit
	cs dev link east-1 north-1 --delay 40ms --rate 300kbit; sleep 4; nap 4
	cells_may_stop
	cs dev $fault east-1; nap 3
	claim recovers "the failover succeeds" fail_over east-1
	claim unaided "durable shards reopen without their old cell" within 60 shards_open; sleep 5; serving carts west-1,north-1 8
	heal
	salvage_all east-1
	must cell failback east-1 --timeout 2m; heal; serving carts all 7
done
