# With 80 ms between regions, one cell after another fails in some way, and nobody fails it over.
# In the others no write that waits may fail or take a second, and 99% of the carts must be placed. At last, one link is cut.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_load
kinds=prompt
[ -n "${TABLE:-}" ] || kinds=prompt,checkout
shuffle kill pause cut unheard hang full
for fault in $(cut -d' ' -f-3 <<<"$shuffled"); do
	pick "${cells[@]}"; lost=$picked
	far; sleep 3
	cells_may_stop
	serving $kinds "$(others $lost)" 25 &
	sleep 1
	case $fault in
	unheard) cs dev cut $lost --one-way ;;
	hang | full) cs dev disk $lost --$fault ;;
	*) cs dev $fault $lost ;;
	esac
	wait $!
	heal || break
done
shuffle "${cells[@]}"; read -r one other _ <<<"$shuffled"
far; sleep 3
[ -n "${TABLE:-}" ] && kinds=streams || kinds=checkout
serving $kinds all 20 &
sleep 1; cs dev cut $one --from $other
wait $!
