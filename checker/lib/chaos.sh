# Choices that follow the seed, and random faults.

pick() { shift $((RANDOM % $#)); picked=$1; }
# shuffle WORD... leaves them in $shuffled, in an order that the seed decides.
shuffle() {
	local words=("$@") i
	for ((i = $#; i > 0; i--)); do
		pick $(seq 0 $((i - 1)))
		words+=("${words[picked]}")
		words[picked]=${words[i - 1]}
	done
	shuffled=${words[*]:$#}
}
nap() { sleep "$((RANDOM % $1)).$((RANDOM % 10))"; }

cells=(east-1 west-1 north-1) regions=(east west north)
# choose_fault picks one. It is apart from its use, because a subshell would not follow the seed.
choose_fault() {
	local i=$((RANDOM % 3))
	local cell=${cells[i]} other=${cells[(i + 1 + RANDOM % 2) % 3]} node=${cells[i]}-n$((1 + RANDOM % 4))
	pick "kill $node" "restart $cell" "restart $node" "pause --machine $node $cell-b1" "cut $node --one-way" "cut $node --from $cell-n$((1 + RANDOM % 4))" \
		"cut $cell --from $other --one-way" "cut $cell --from directory" "link $cell $other --delay 40ms --rate 100kbit" "link $cell $other --delay 80ms --loss 2%" \
		"restart directory-${regions[i]}" "kill directory" "disk $node --sync-delay 500ms" "disk $node --full" "disk $node --hang" "slow $node" "stop $node"
}
# chaos [COMMAND...] makes random faults in three cells of four nodes, around failovers, drains and a backup. The command follows each heal.
# With CAUTIOUS=1 the operator accepts no unknown loss.
chaos() {
	local risk=(--accept-unknown-loss)
	[ -z "${CAUTIOUS:-}" ] || risk=()
	for ((end = SECONDS + ${LENGTH:-150}; SECONDS < end; )); do
		cells_may_stop
		for _ in 1 2 3; do choose_fault; cs dev $picked; nap 4; done
		victim=${cells[RANDOM % 3]} failed=
		choose_fault
		case $((RANDOM % 4)) in
		0) cs cell drain $victim --detach; nap 1; cs dev $picked; sleep 5 ;;
		1) ((backups)) || [ -n "${NO_BACKUP:-}" ] || backup; sleep 8 ;;
		*)
			((RANDOM % 2)) && cs dev cut $victim
			after=$((RANDOM % 8))
			(sleep $after; cs dev $picked) &
			cs cell failover $victim --max-loss 10m "${risk[@]}" --json --timeout 20s
			failed=1
			wait $!
			nap 6
			;;
		esac
		heal || break
		"${@:-true}"
		[ -z "$failed" ] || cs cell salvage $victim --json --forget
		must cell failback $victim --timeout 3m
	done
}
