# Two nodes acknowledge while the third lags. One of the two dies, and the other comes back without those writes, but with a standing word:
# one that has ended though its clock or its cell's clocks say not, or one beside a log that is damaged or gone. It must not vouch.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -size 256 -large 0
for loss in ${LOSSES:-restored restored-behind restored-all-behind damaged-log no-log no-store}; do
	shuffle east-1-n{1,2,3}; read -r a b c <<<"$shuffled"
	term=1h folder=$(of $a data_dir)
	[[ $loss != restored* ]] || term=30s
	cells_may_stop
	must cell policy --not-restored --for $term; given=$SECONDS
	claim reports "the node has saved the word" test -f "$folder/standing-word.json"
	[[ $loss != restored* ]] || { cs dev save-disk $a; sleep $((given + 31 > SECONDS ? given + 31 - SECONDS : 0)); }
	cs dev cut $c; sleep 4
	cs dev kill $a; cs dev kill $b; cs dev heal
	case $loss in
	restored) cs dev restore-disk $a ;;
	restored-behind) cs dev restore-disk $a; cs dev clock -- $a "-$((SECONDS - given))s" ;;
	restored-all-behind) cs dev restore-disk $a; cs dev clock -- east-1 "-$((SECONDS - given))s"; cs dev restart $c ;;
	damaged-log) "$CHECKER" note "$work" "$CHECKER" flip "$folder"/log/*.log ;;
	no-log) mark fault: replaced the log; rm "$folder"/log/*.log ;;
	no-store) mark fault: replaced the store; rm -r "$folder/store" ;;
	esac
	cs dev restart $a; sleep 3; cs dev restart $a; poll; sleep 18; poll; sleep 4
	heal && must node wait $a --timeout 2m || break
done
