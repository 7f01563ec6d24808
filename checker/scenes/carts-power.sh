# Shoppers go on through power cuts on real ext4, of a cell and of the whole fleet, and through one node's old disk. None of that may cost an order.
# Then a whole cell is restored from old disks, and is failed over as the runbook advises. Only orders within its lag may go, and only if the operator has had to accept that.
everything=({east,west,north}-1-n{1,2,3} directory-{east,west,north}{,-2,-3})
real_disks "${everything[@]}"
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
shop 15s
dark() { cells_may_stop; nap 3; power_cut "$@"; }
back() { cs dev restart "$@"; claim unaided "every key serves within 40 s of the power's return" within 40 serves -wait; heal; reopens; serving carts all 7; }
dark east-1-n{1,2,3}; back east-1
dark "${everything[@]}"; plain_disks east-1-n{1,2,3} west-1-n1; back "${everything[@]}"
must dev save-disk west-1-n1; sleep 3
cs dev kill --machine west-1-n1; must dev restore-disk west-1-n1; heal
snapshot east-1; sleep 5; nap 4
cs dev cut east-1 --from west-1; cs dev cut east-1 --from north-1; sleep 2 # So its last orders are on no other disk.
put_back east-1; cs dev heal
claim reports "status says that the cell went back" within 30 problem went_back
serving carts west-1,north-1 7
claim recovers "the failover succeeds" fail_over east-1
heal
within 15 shards_open || { tell_status; cs inventory reopen default east-1 --accept-loss --json; }
shards_open || cs inventory check default --repair --accept-loss --json
claim advice "every shard is open after the commands of inventories.md" within 15 shards_open
must cell failback east-1 --timeout 2m
salvage_all east-1 west-1 north-1; serving carts all 7
