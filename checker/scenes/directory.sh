# The directory is dead for longer than every lease, and a cell restarts meanwhile. Then a region and one more machine are lost,
# and the region's cell is failed over. Then every disk of the directory goes back to before that.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -jobs
cs dev save-disk directory
cs dev kill directory; serving write,streams all 15
must put new-client 1 --addr "$(addrs west-1)"
cells_may_stop
cs dev restart west-1; sleep 10; serving write all 10
heal
cells_may_stop
cs dev kill --machine east; sleep 2; cs dev restart directory-west; sleep 3; serving write west-1,north-1 12
claim recovers "the failover succeeds" fail_over east-1; serving write all 8
heal
must cell salvage east-1 --json
cs dev restore-disk directory; serving write all 14
heal
must cell failback east-1 --timeout 2m; sleep 3
