# A cell dies under a flood of writers, and is failed over. The other cells must keep serving, and no refused write may take effect.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -jobs -large 0 -flood 1500
flood; sleep 2
cells_may_stop
cs dev kill --machine east-1
serving write west-1,north-1 25 &
watching=$!
claim recovers "the failover succeeds" fail_over east-1
flood; wait $watching; serving write all 8
heal
must cell failback east-1 --timeout 3m; sleep 3
