# A cell sells behind narrow links, is lost and is failed over, twice. The first time it returns, and every order must be there. The second
# time the operator first gives its dropped orders up, and only those that had not waited may go. The other cells sell all the while.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
shop 15s -size 512
serving carts all 7
for ending in returns given-up; do
	cs dev link east-1 west-1 --delay 40ms --rate 150kbit
	cs dev link east-1 north-1 --delay 40ms --rate 150kbit; sleep 5; nap 4
	pick 'cut east-1' 'kill --machine east-1'; cs dev $picked; sleep 2; serving carts west-1,north-1 7
	claim recovers "the failover succeeds" fail_over east-1; serving carts west-1,north-1 8
	[ $ending = returns ] || { must inventory reopen default east-1 --accept-loss; serving carts west-1,north-1 8; }
	heal; reopens
	salvage_all east-1
	must cell failback east-1 --timeout 2m; heal; serving carts all 7
done
