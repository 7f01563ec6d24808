# Standbys catch up with large backlogs, and so stage their segments. Their nodes crash meanwhile, and every other time the home is lost too.
# Distant consumers read ahead in the feed. With RANGES=400, workers share each stream.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" ${RANGES:+--node-flag=--ranges-per-node=$RANGES}
must table alter default --feed 1h; heal
record -rate 300 -size 2048 -large 0
mass follow; within 60 grep -q open "$work/follow.log"; mass ids -drops -rate 2000
for round in $(seq "${ROUNDS:-6}"); do
	cells_may_stop
	shuffle east-1 west-1; read -r home standby <<<"$shuffled"
	pick "link $home $standby --delay 40ms --rate 1mbit" "pause $standby" "cut $home --from $standby" "disk $standby --sync-delay 300ms"
	cs dev $picked; sleep 8; cs dev heal; cs dev resume $standby
	for _ in 1 2 3; do
		nap 2; pick $standby-n{1,2,3}
		case $((RANDOM % 4)) in
		0) stall $picked ;;
		1) cs dev restart $standby ;;
		*) cs dev restart $picked ;;
		esac
	done
	if ((round % 2 == 0)); then
		nap 3; cs dev kill --machine $home
		within 30 fail_over $home; sleep 5
		heal || break
		cs cell salvage $home --json --forget
		must cell failback $home --timeout 3m
	fi
	heal || break
done
