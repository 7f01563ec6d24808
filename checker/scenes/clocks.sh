# One wall clock of each cell is wrong at a time, by a second or a year, also across a restart and a failover. So is one client's.
up --cells 2 --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -jobs -skewed
shuffle 1s 24h 8760h -8760h -20m
for offset in $shuffled; do
	a=$(controller east-1) b=west-1-n$((1 + RANDOM % 3))
	cs dev clock -- $a $offset; cs dev clock -- $b $offset; cs dev clock -- directory-east $offset
	((RANDOM % 2)) && cs dev restart $b
	serving write all 8
	named() { [ "$(ask '.problems | any(.code == "clock_offset")' status)" = true ]; }
	claim reports "status names a wrong clock" eventually named
	heal; sleep 3
done
backup
cs dev clock "$(controller east-1)" 8760h; cs dev clock -- "$(controller west-1)" -24h; sleep 5
wait "${backing[@]}"; backing=()
cells_may_stop
cs dev cut east-1; sleep 2
claim recovers "the failover succeeds" fail_over east-1; serving write all 10
heal
must cell failback east-1 --timeout 2m; sleep 3
