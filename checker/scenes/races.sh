# Failovers race each other, a drain and a failback, while the directory's nodes restart.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -jobs -large 0
for round in $(seq "${ROUNDS:-4}"); do
	shuffle east-1 west-1 north-1; read -r a b _ <<<"$shuffled"
	cells_may_stop
	((RANDOM % 2)) && cs dev cut $a
	shuffle directory-{east,west,north}{,-2,-3}
	pick "cell failover $a --max-loss 10m --json --timeout 25s" "cell failover $b --max-loss 10m --json --timeout 25s" "cell drain $a --detach" "cell drain $b --detach" "cell failback $a --detach"
	racing=() after=$((RANDOM % 6)).$((RANDOM % 10)) restarted=$(cut -d' ' -f1-3 <<<"$shuffled")
	cs cell failover $a --max-loss 10m --json --timeout 25s & racing+=($!)
	(sleep "${after#*.}e-1"; cs $picked) & racing+=($!)
	(sleep $after; cs dev restart $restarted) & racing+=($!)
	wait "${racing[@]}"; nap 3
	heal || break
	for cell in $a $b; do cs cell salvage $cell --json --forget; must cell failback $cell --timeout 3m; done
done
