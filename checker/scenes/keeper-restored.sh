# A span's keeper, standby or home goes back to old disks while only the keeper has the last writes, and then the home is failed over.
# The operator accepts no unknown loss. So the failover is refused, or nothing that waited is gone, or the new homes
# stay closed until they are adopted, and a salvage then lists what is gone.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table alter default --wait-remote --home east; heal; needs_keepers
record -keeper -waits -rate 150 -size 512 -large 0
shuffle keeper standby home
for role in $shuffled; do
	roles || break
	restored=${!role}
	old_copy $restored; must dev save-disk $restored; sleep 3
	outrun_standby
	pick before after during; when=$picked
	[ $role != home ] || when=before
	[ $when != before ] || { put_back $restored; nap 5; }
	[ $role = home ] || cs dev kill --machine $home
	[ $when != after ] || { put_back $restored; nap 5; }
	(sleep $((RANDOM % 10)); [ $when != during ] || put_back $restored) &
	cs cell failover $home --max-loss 10m --json --timeout 20s
	outcome=$?
	wait $!; tell_status
	if [[ $outcome != 3 && $when = during ]] && within 10 problem went_back; then
		cs dev heal; cs dev restart $home
		claim advice "every key serves once the new homes are adopted" advised "cell adopt ($standby|$keeper)"
		heal; salvage_all $home $standby $keeper
	fi
	[ $role != home ] || { cs dev heal; claim recovers "the failover succeeds" fail_over $home; }
	make_whole $home || break
done
