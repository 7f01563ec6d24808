# Keys have their ttls rewritten, lengthened and removed just as they are due, and a consumer follows them, while ranges split and under the faults of chaos.
TLS=0 up --nodes 4 --domains 4 --batch 1 "${lean[@]}" "${quick[@]}" --node-flag=--split-size=1MiB --node-flag=--memtable-size=2MiB
must table alter default --feed 1h --wait-remote; heal; needs_keepers
record -keeper -waits -rate 50 -size 256 -large 0
mass renewals; sleep 15
CAUTIOUS=1 NO_BACKUP=1 chaos
