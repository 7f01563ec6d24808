# All the clocks of a cell that sells go back: while it runs, as it starts, and before it takes over a dead cell's spans. Each time they
# are put right. No hold or key may end early, and no own request id may be freed.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
shop 60s -repeat-own-ids
pick 20s 45s 1h; cs dev clock -- east-1 -$picked; serving write,carts all 10
heal; sleep 3
pick 20s 45s 1h; start_ahead west-1 -$picked
claim recovers "the cell serves while its clocks are behind" within 30 serves; serving write,carts all 8
heal; sleep 3
pick 20s 45s 1h; cs dev clock -- west-1 -$picked; sleep 3
cs dev kill --machine east-1; sleep 2
claim recovers "the failover succeeds" fail_over east-1; serving carts west-1,north-1 8
heal; reopens
salvage_all east-1
must cell failback east-1 --timeout 2m; heal; serving carts all 7
