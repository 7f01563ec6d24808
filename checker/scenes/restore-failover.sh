# A whole home is restored from old disks, and is failed over as the runbook advises. Only writes within the lag may go.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
snapshot east-1
cs dev link east-1 west-1 --delay 100ms; sleep 8; nap 4
put_back east-1; poll
claim reports "status says that the cell went back" within 30 problem went_back
nap 4; cs cell failover east-1 --dry-run
claim recovers "the failover succeeds" fail_over east-1; serving write all 8
heal
must cell failback east-1 --timeout 2m
salvage_all east-1 west-1 north-1; serving write all 7
