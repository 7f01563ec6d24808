# A table's keepers are taken away and given back, and its spans move, while a standby is behind. Then the home is lost.
# The operator accepts no unknown loss, so nothing that waited may go.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_shop
for ((end = SECONDS + ${LENGTH:-120}; SECONDS < end; )); do
	within 30 has_keepers; roles || break
	cells_may_stop
	outrun_standby
	for _ in 1 2 3; do
		pick "table alter default --keeper="{false,false,true} "table alter default --wait-remote="{true,false} "cell drain "{$home,$standby,$keeper}" --detach"
		cs $picked --timeout 3s; nap 3
	done
	cs dev kill --machine $home
	cs cell failover $home --max-loss 10m --json --timeout 20s
	heal || break
	must table alter default --keeper --wait-remote=false
	make_whole "${cells[@]}" || break
done
