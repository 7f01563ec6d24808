# A home is restored while one of its standbys is down. The operator asks to adopt it, and fails that standby over if status says so.
# The fleet may refuse both until the standby is back.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
snapshot east-1; sleep 25; nap 4
cells_may_stop
cs dev kill --machine west-1
put_back east-1; poll; sleep 6
cs cell adopt east-1 --json --timeout 10s
TRIES=2 advised 'cell failover west-1|cell adopt east-1' && serving write all 7
cs dev restart west-1
claim advice "every key serves once the standby is back" advised 'cell adopt east-1'
heal
salvage_all west-1 north-1 east-1
must cell failback west-1 --timeout 2m; serving write all 7
