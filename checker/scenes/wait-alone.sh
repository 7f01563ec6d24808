# The only other cell dies and is failed over, and the survivor restarts. No write that waits for the standby may be confirmed,
# whether it is new, a retry, or the repeat of one that did not wait.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -large 0 -rewait -replay 20s
cs dev kill --machine west-1; mark one cell is alone; serving write east-1 7
claim recovers "the failover succeeds" fail_over west-1; serving write all 10
cs dev restart east-1
advised 'cell adopt east-1' && serving write all 12 # It may wait for its standby instead.
heal
salvage_all west-1
must cell failback west-1 --timeout 2m; serving write,streams all 7
