# In a fleet of five cells, a span's keeper is out of reach, full or drained while it alone has the last writes, and the home dies at some moment of its replacement.
# The old keeper may be back by then. The operator accepts no unknown loss, so nothing that waited may go.
cells+=(east-2 west-2)
up --cells 5 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_load
for ((end = SECONDS + ${LENGTH:-120}; SECONDS < end; )); do
	roles || break
	cells_may_stop
	outrun_standby
	pick "dev pause $keeper" "dev cut $keeper" "dev disk $keeper --full" "cell drain $keeper --detach"; cs $picked
	sleep 12; nap 12
	cs spans --json
	cs dev kill --machine $home
	cs cell failover $home --max-loss 10m --json --timeout 15s || {
		cs dev heal; cs dev resume $keeper; sleep 3; nap 5
		cs cell failover $home --max-loss 10m --json --timeout 20s
	}
	make_whole $home $keeper || break
done
