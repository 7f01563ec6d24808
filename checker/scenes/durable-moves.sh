# An inventory has the default settings. A cell is lost while a shard's standby is being replaced, and again in the middle of its failback.
# The operator accepts no loss, so every order is kept and no shard needs a repair.
cells+=(east-2)
up --cells 4 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--backfill-rate=256KiB
default_shop
for _ in 1 2; do
	TABLE=default:carts roles || break
	cells_may_stop
	cs cell drain $standby --detach; nap 5
	pick "kill --machine" cut; cs dev $picked $home
	cs cell failover $home --max-loss 10m --json --timeout 20s; nap 5; tell_status
	cs dev heal; cs dev restart $home; nap 6
	cs cell failback $home --detach; nap 8
	pick $home $home $standby $keeper; second=$picked
	pick "kill --machine" cut; cs dev $picked $second
	cs cell failover $second --max-loss 10m --json --timeout 20s --partial; nap 6; tell_status
	make_whole "${cells[@]}" || break
done
serving carts all 7
