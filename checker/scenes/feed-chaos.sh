# Consumers follow a table through a failover that drops changes which some of them have had, and then through the faults of chaos.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}"
must table alter default --feed 1h; heal
record -rate 300 -size 256 -large 0 -feed
cs dev link east-1 west-1 --delay 40ms --rate 200kbit; sleep 5; nap 3
cs dev cut east-1; sleep 1
claim recovers "the failover succeeds" fail_over east-1; serving write all 7
heal
salvage_all east-1
must cell failback east-1 --timeout 2m
LENGTH=${LENGTH:-90} NO_BACKUP=1 chaos
