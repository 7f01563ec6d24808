# A cell of three is lost and failed over, so keepers move beside their standbys. The link between the other two narrows, and one of them is lost too.
# The first may be back by then, or in mid failback. The operator accepts no unknown loss, so nothing that waited may go.
TLS=0 up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--backfill-rate=1MiB
must inventory create rivals --wait-remote --shards 4
kept_load
mass rivals
every_span() { [ "$(ask "[.spans[] | select(.table == \"${TABLE:-default}\")] | all($1)" spans)" = true ]; }
shuffle ${STORIES:-stays-away returns fails-back restarts}
for story in $shuffled; do
	shuffle "${cells[@]}"; read -r lost home standby <<<"$shuffled"
	mark $story: lost $lost, home $home, standby $standby
	cells_may_stop
	cs dev kill --machine $lost
	claim recovers "the failover succeeds" fail_over $lost
	claim unaided "every span gets a keeper in the other live cell" within 60 every_span ".keeper and .keeper != .home and .keeper != \"$lost\""
	within 60 every_span '.keeper == .standby' # Until then, some standbys are being filled.
	serving write $home,$standby 5
	outrun_standby
	case $story in
	returns) cs dev heal; cs dev restart $lost; outrun_standby; nap 8 ;;
	fails-back) cs dev heal; cs dev restart $lost; nap 5; cs cell failback $lost --detach; outrun_standby ;;
	restarts) cs dev restart $standby; nap 5 ;;
	esac
	cs spans
	pick "kill --machine" cut pause; cs dev $picked $home
	case $story in
	stays-away | restarts) cs cell failover $home --max-loss 10m --json --timeout 20s --others-stopped ;;
	*) cs cell failover $home --max-loss 10m --json --timeout 20s --partial ;;
	esac
	nap 6; tell_status
	make_whole $lost $home || break
done
