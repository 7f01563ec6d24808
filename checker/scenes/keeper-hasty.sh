# Cells are lost, failed over, brought back, drained and failed back, one after another, and nobody waits for the fleet to settle.
# Ranges split, and backlogs may overflow. The operator accepts no unknown loss, so nothing that waited may go, and no shard may need a repair.
((SEED / 4 % 2)) && cells+=(east-2)
((SEED / 8 % 2)) && small=--node-flag=--backlog-size=1MiB
up --cells ${#cells[@]} --nodes 3 --batch 0 "${lean[@]}" "${busy[@]}" ${small:-}
kept_load
cells_may_stop
for ((end = SECONDS + ${LENGTH:-130}; SECONDS < end; )); do
	shuffle "${cells[@]}"; read -r lost behind third _ <<<"$shuffled"
	cs dev link $lost $behind --delay 40ms --rate 50kbit; sleep 1; nap 4
	pick pause cut "cut --one-way" kill; fault=$picked
	cs dev $fault $lost
	cs cell failover $lost --max-loss 10m --json --timeout 12s --partial; nap 2
	cs dev heal; cs dev resume $lost
	[ "$fault" != kill ] || cs dev restart $lost
	nap 4
	pick "cell failback $lost --detach" "cell failback $lost --detach" "cell failback $behind --detach" "cell drain $third --detach" "dev restart $third-n$((1 + RANDOM % 3))"
	cs $picked; nap 6
done
make_whole "${cells[@]}"
