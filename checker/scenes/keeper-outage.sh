# Every write to a table waits. One cell after another is dead, paused or cut off, and the other two must go on taking writes.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table create payments --wait-remote; heal; needs_keepers
record -table payments -keeper -waits -rate 200 -large 0
shuffle east-1 west-1 north-1; read -r killed paused parted <<<"$shuffled"
others() { printf '%s\n' "${cells[@]}" | grep -vx "$1" | paste -sd,; }
for fault in "kill $killed" "pause $paused" "cut $parted"; do
	cells_may_stop
	cs dev $fault; serving write "$(others "${fault#* }")" 20
	heal
done
