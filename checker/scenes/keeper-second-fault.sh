# A home is lost while only its keeper has its last writes, and a random second fault comes just before or during the failover.
# The operator accepts no unknown loss, so nothing that waited may go, and no shard may need a repair. There are three cells, or four.
((SEED / 4 % 2)) && cells+=(east-2)
up --cells ${#cells[@]} --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_load
for ((end = SECONDS + ${LENGTH:-150}; SECONDS < end; )); do
	roles || break
	cells_may_stop
	outrun_standby
	pick $standby $keeper $keeper; cell=$picked
	pick "restart $cell" "restart $cell" "restart $standby $keeper" "kill $cell" "pause $cell" "cut $cell" "cut $keeper --from $standby" "cut $cell --from directory" \
		"cut $keeper --from $home --one-way" "link $standby $keeper --delay 100ms --rate 100kbit" "disk $cell --full" "disk $cell --hang" \
		"restart directory" "restart $home" "restart $cell-n$((1 + RANDOM % 3))" "stop $cell"
	second=$picked after=$((RANDOM % 14)).$((RANDOM % 10))
	pick "kill --machine $home" "cut $home" "pause $home"
	(sleep $after; cs dev $second) &
	sleep 2; cs dev $picked
	cs cell failover $home --max-loss 10m --json --timeout 15s
	wait $!; nap 4
	make_whole $home || break
done
