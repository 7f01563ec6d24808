# The directory is restored to before a failover, while the old home is still cut off with clients of its own. Later it is restored to
# before the failback too, together with a cell that has given spans away since.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
must dev save-disk directory
cells_may_stop
cs dev cut east-1; sleep 1
claim recovers "the failover succeeds" fail_over east-1
within 60 serves -wait
cs dev kill directory; must dev restore-disk directory
cs dev heal; cs dev cut east-1 directory # The restored directory hears only the old home.
cs dev restart directory; poll; serving write west-1,north-1 14
heal
salvage_all east-1
must dev save-disk directory; snapshot west-1
must cell failback east-1 --timeout 2m; heal; sleep 3
cs dev kill directory; must dev restore-disk directory
put_back west-1; cs dev restart directory; poll
claim advice "every key serves after the second restore" advised 'cell failover west-1'; serving write all 7
heal
salvage_all west-1 east-1 north-1
must cell failback west-1 --timeout 2m
