# An inventory has the default settings. A cell is lost, and then one that has just taken its shards, before they have new standbys.
# The operator accepts no loss, so the second failover is refused, or every order is kept and no shard needs a repair.
cells+=(east-2)
up --cells 4 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--backfill-rate=256KiB
default_shop
for _ in 1 2; do
	TABLE=default:carts roles || break
	cells_may_stop
	outrun_standby
	pick "kill --machine" cut; cs dev $picked $home
	claim recovers "the failover succeeds" fail_over $home; nap 8
	((RANDOM % 2)) && { cs dev heal; cs dev restart $home; nap 4; }
	pick $standby $standby $keeper; second=$picked
	pick "kill --machine" cut; cs dev $picked $second
	cs cell failover $second --max-loss 10m --json --timeout 20s --partial; nap 6; tell_status
	make_whole "${cells[@]}" || break
done
serving carts all 7
