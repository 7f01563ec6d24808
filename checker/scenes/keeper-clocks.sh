# The clocks of a span's home, standby or keeper step while only the keeper has its last writes, and then the home is lost. Nothing that waited may go.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table create payments --wait-remote; heal; needs_keepers
TABLE=payments
record -table payments -keeper -waits -rate 150 -size 512 -large 0
shuffle keeper standby home
for role in $shuffled; do
	roles || break
	cells_may_stop
	outrun_standby
	pick 1h -1h 20s -20s; must dev clock -- ${!role} $picked; sleep 2; nap 3
	cs dev kill --machine $home
	claim recovers "the failover succeeds" fail_over $home; serving write all 7
	make_whole $home || break
done
