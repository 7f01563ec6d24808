# A shard's keeper dies while it alone has the last orders. The home restarts, and the keeper's cell is failed over.
# No disk is put back, so no order may go, and every shard must open by itself once that cell is back.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_shop
for _ in 1 2; do
	TABLE=default:carts roles || break
	cells_may_stop
	outrun_standby
	cs dev kill --machine $keeper $home; cs dev restart $home; cs dev heal; nap 5
	claim recovers "the failover succeeds" fail_over $keeper --accept-unknown-loss # The cold home is one of its standbys.
	sleep 5; nap 5; tell_status
	make_whole $keeper || break
done
