# Under a standing order, with slow backfills, a cell dies whose standby is behind. Its carts and its writes that wait must work within 13 s.
# It is failed back, and then the same befalls another.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--backfill-rate=256KiB
kept_load
[ -n "${TABLE:-}" ] || tool bulk put -keys 64 -size 65536
# The shard must be open to find that a condition fails, and that leaves no cart which the record lacks.
judges() { cs cart place $1 deep-0=1 --customer nobody --if-present none --timeout 2s --addr "$(addrs $keeper)"; [ $? = 1 ]; }
for _ in 1 2; do
	roles || break
	must cell policy --failover-after 5s --max-loss 1m --for 1h
	far; outrun_standby
	[ -n "${TABLE:-}" ] || cart=$("$CELLSTONE" cart new --cell $home --customer nobody)
	cells_may_stop
	pick "kill --machine" cut; cs dev $picked $home; sleep 13
	[ -n "${TABLE:-}" ] || claim recovers "the lost cell's carts answer after 13 s" judges $cart &
	serving prompt "$(others $home):failed-over" 15
	wait $!
	make_whole $home || break
done
