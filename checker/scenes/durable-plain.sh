# A durable inventory is made plain while its second cell is away, and sells alone. Then its home is lost, and the other cell, which never heard of the change,
# is promoted. The shard must stay closed until it has the plain orders back, even if the inventory is durable again by then.
cells=(east-1 west-1)
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
durable_shop 15s
for again in false true; do
	shuffle "${cells[@]}"; read -r home away <<<"$shuffled"
	cells_may_stop
	cs dev cut $away
	cs inventory alter default --wait-remote=false --timeout 3s; sleep 8
	cs inventory alter default --wait-remote=$again --timeout 3s; nap 2
	cs dev kill --machine $home; cs dev heal; sleep 3
	cs cell failover $home --max-loss 10m --json --timeout 30s --others-stopped; sleep 8; tell_status
	make_whole $home || break
	must inventory alter default --wait-remote; sleep 5
done
