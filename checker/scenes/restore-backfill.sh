# A home is restored while one of its standbys is being replaced, and the directory is down. The operator follows status.
# A copy that has more than the home must be kept, and a salvage must list what the home lost.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -size 512 -large 0 -jobs
sleep 5
cs dev link east-1 north-1 --delay 40ms --rate 2mbit
snapshot east-1
cs cell drain west-1 --detach; sleep 1; nap 5
cells_may_stop
cs dev kill directory; sleep 2
put_back east-1; poll; sleep 5
cs dev heal; cs dev restart directory
claim advice "every key serves after the adoption" advised 'cell adopt east-1'
heal
salvage_all west-1 north-1 east-1
must cell failback west-1 --timeout 2m; serving write,streams all 7
