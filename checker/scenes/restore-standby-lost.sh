# A home is restored while its only standby is down. The operator fails that standby over, as status says, and does not ask for the older copy.
# The standby is home to nothing, so its failover states no loss.
up --cells 2 --nodes 3 --batch 2 "${lean[@]}" "${quick[@]}"
must cell drain west-1 --timeout 2m; heal
record -rate 300 -large 0 -settle 40s -jobs
snapshot east-1; sleep 15; nap 4
cs dev kill --machine west-1
put_back east-1; poll; sleep 4
TRIES=2 advised 'cell failover west-1' && serving write all 7 # It may wait for the standby instead.
cs dev restart west-1
claim advice "every key serves once the standby is back" advised 'cell failover east-1'
heal
salvage_all west-1 east-1
for cell in east-1 west-1; do must cell failback $cell --timeout 2m; done
