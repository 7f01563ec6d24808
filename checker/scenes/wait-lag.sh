# A steady flow of writes waits for the standby, with 20 s each, on a good link and then on one of 1.2 s each way. Then the home is lost.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 10 -large 0 -wait-for 20s # So long a link carries only 32 KiB in a round trip.
serving read,waits all 26
cs dev link east-1 west-1 --delay 1200ms; sleep 6; serving read,waits all 35
cs dev kill --machine east-1
claim recovers "the failover succeeds" fail_over east-1; serving read all 7
heal
salvage_all east-1
must cell failback east-1 --timeout 2m
