# One node of three is dead, and another restarts: as planned, and then by a crash. The ranges serve again by themselves, or after the command
# that status names. No disk is old, so nothing may be lost.
up --cells 2 --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
for way in stop kill; do
	shuffle east-1-n{1,2,3}; read -r dead restarted other <<<"$shuffled"
	cells_may_stop
	cs dev kill --machine $dead; serving write all 7
	cs dev $way $restarted; cs dev restart $restarted; poll
	claim advice "every key serves, by itself or after the command that status names" trusted $restarted $other; serving write all 7
	heal; must node wait $dead --timeout 2m
done
