# Shoppers hold and place carts while the time is in doubt: one cell's clocks step, then the whole fleet's, and a node and a cell are lost meanwhile.
# No hold may end early, and each must end once the clocks are right.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
default_shop
pick 1h 24h 30s; ahead=$picked
cells_may_stop
cs dev clock east-1 $ahead; sleep 6; cs dev clock -- west-1 -1h; sleep 6
heal; sleep 3
for region in "${regions[@]}"; do cs dev clock $region $ahead; done
claim reports "status says that the time is in doubt" within 20 problem time_in_doubt; sleep 5
cells_may_stop
cs dev restart "$(controller west-1)"; sleep 12
cs dev kill --machine east-1
claim recovers "the failover succeeds" fail_over east-1; sleep 8; tell_status
make_whole east-1
serving carts all 7
