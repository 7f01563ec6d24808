# A standby is dead until its keeper's log is full. It returns behind a narrow link, and the home dies before it has caught up.
# The operator accepts no unknown loss, so nothing that waited may go. With a fourth cell, the full keeper can be replaced.
((SEED / 4 % 2)) && cells+=(east-2)
up --cells ${#cells[@]} --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--keeper-log-size=16MiB --node-flag=--backfill-rate=2MiB
must table alter default --wait-remote --home east-1; heal; needs_keepers
record -keeper -waits -rate 150 -size 512 -large 0
for _ in 1 2; do
	roles || break
	cells_may_stop
	pick pause cut; cs dev $picked $standby
	tool bulk put -keys 96 -size 524288 &
	claim reports "status says that a log is full" within 30 problem keeper_full
	nap 15; kill $! 2>/dev/null
	cs dev heal; cs dev resume $standby
	outrun_standby
	cs dev kill --machine $home
	cs cell failover $home --max-loss 10m --json --timeout 20s; tell_status
	make_whole $home || break
done
