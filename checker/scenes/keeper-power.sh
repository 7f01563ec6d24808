# On real ext4, a home loses power together with its keeper, its standby or both, while only the keeper has its last writes. The home stays dark.
# No disk is put back, so even a failover that needs --accept-unknown-loss may drop nothing that waited.
DISK=1G
real_disks {east,west,north}-1-n{1,2,3}
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
kept_load
shuffle keeper standby keeper,standby
for with in $shuffled; do
	roles || break
	dark=$(for role in ${with//,/ }; do echo ${!role}; done)
	cells_may_stop
	outrun_standby
	power_cut $(for cell in $home $dark; do echo $cell-n{1,2,3}; done)
	cs dev restart $dark; cs dev heal; sleep 6
	cs cell failover $home --max-loss 10m --json --timeout 20s || claim recovers "the failover succeeds" fail_over $home --accept-unknown-loss
	tell_status
	make_whole $home || break
done
