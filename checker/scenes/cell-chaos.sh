# Random faults in one cell, several at once, while ranges split and move. One disk at a time is emptied or made old.
up --cells 1 --nodes 6 --domains 6 --batch 2 "${busy[@]}"
record -size 512 -jobs
for ((end = SECONDS + ${LENGTH:-150}; SECONDS < end; )); do
	cells_may_stop
	shuffle east-1-n{1..6}; read -r victim drained _ <<<"$shuffled"
	cs dev save-disk $victim
	draining=$((RANDOM % 3 == 0)) bad=
	((draining)) && cs node drain $drained --detach
	for _ in 1 2 3 4; do
		shuffle east-1-n{1..6}; read -r a b c _ <<<"$shuffled"
		pick "kill $a" "restart $a $b" "restart east-1" "pause $a" "cut $a $b" "cut $a $b $c" "cut $a --one-way" "cut $a --from $b" "disk $a --hang" \
			"disk $a --full" "disk $a --sync-delay 200ms" "disk $a --fail-syncs" "slow $a --loss 10%" "slow $a" heal {wipe,wipe,restore-disk,restore-disk}" $victim"
		[[ $picked != wipe* && $picked != restore-disk* ]] || bad=1
		cs dev $picked; nap 5
	done
	heal || break
	[ -z "$bad" ] || must node wait $victim --timeout 3m || break # A second bad disk would be beyond the assumptions.
	((draining)) && must node drain $drained --cancel
done
