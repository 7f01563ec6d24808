# In a fleet, one node of three falls behind. Then one of the others loses its disk, and the third stays off, so the operator trusts the laggard,
# and chooses a copy. The third node returns with every write.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
shuffle east-1-n{1,2,3}; read -r laggard wiped away <<<"$shuffled"
cs dev link east-1 west-1 --delay 100ms
old_copy east-1; sleep 1; cs dev kill --machine $laggard; sleep 8; nap 3
cells_may_stop
cs dev kill --machine $wiped $away; goes_back east-1 survives
cs dev wipe $wiped; cs dev restart $laggard $wiped; poll
decided() { problem went_back || serves; }
EMPTIED=$wiped UNTIL=decided claim advice "the trust ends the wait for peers" trusted $laggard $wiped
((SEED / 2 % 2)) && choice=adopt || choice=failover
sleep 8; claim advice "every key serves once a copy is chosen" advised "cell $choice east-1"; serving write all 7
cs dev restart $away; sleep 15; tell_status
if [ "$(of $away process)" = exited ]; then # The runbook: empty its folder, but keep the checkpoints.
	find "$(of $away data_dir)" -mindepth 1 -maxdepth 1 ! -name checkpoints -exec rm -rf {} +
fi
heal
for node in $away $laggard; do claim reports "the salvage of $node succeeds" within 15 cs node salvage $node --json --timeout 30s || cs node salvage $node --all --json; done
salvage_all east-1 west-1 north-1
must cell failback east-1 --timeout 2m
