# All the clocks of a running cell step a day ahead. Then those of the whole fleet do, and a cell and the directory restart meanwhile.
# Calls that depend on a ttl may be refused, but no key may expire early.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -repeat-own-ids
sleep 5
cs dev clock east-1 24h; serving write all 10
heal; sleep 3
for region in east west north; do cs dev clock $region 24h; done
claim reports "status says that the time is in doubt" within 20 problem time_in_doubt; serving write all 8
cells_may_stop
mark a cell starts ahead; cs dev restart west-1 directory
claim recovers "keys without a ttl serve while the time is in doubt" within 40 serves; serving write all 8
heal; serving write,streams all 7
