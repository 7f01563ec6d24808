# The whole fleet loses power, and one cell does not return until much later. Spans with no copy there must serve unaided, and the others
# after the commands that status names.
known_bug records-12 unaided
everything=({east,west,north}-1-n{1,2,3} directory-{east,west,north}{,-2,-3})
real_disks "${everything[@]}"
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
its=$(spans_where '.home == "north-1" or .standby == "north-1"')
cs dev link north-1 west-1 --delay 100ms; sleep 3
cells_may_stop
nap 3; power_cut "${everything[@]}"; cs dev kill --machine {east,west,north}-1-b1
cs dev restart east-1 west-1 directory
unaided "$its"
recover() { advised 'cell (failover|vouch) north-1' || { fail_over north-1 --accept-unknown-loss && advised 'cell vouch north-1'; }; }
claim advice "every key serves after the commands that status names" recover; serving write all 10
heal
salvage_all north-1 east-1 west-1
must cell failback north-1 --timeout 2m
