# A far cell is drained and failed back, twice. The second time the fleet is cut in two while a span is frozen, with its old home and its
# standby on one side. Each stated lag is held to the true one.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 1000 -large 0
for other in east-1 west-1; do cs dev link north-1 $other --delay 100ms; cs dev link directory $other --delay 300ms; done
must cell drain north-1 --timeout 3m; must cell failback north-1 --timeout 3m
heal
must cell drain north-1 --timeout 2m
cs dev link north-1 directory --delay 500ms
must cell failback north-1 --detach
near=$(addrs east-1)
for ((end = SECONDS + 60; SECONDS < end; )); do
	[ "$(ask 'any(.spans[]; .phase == "frozen" and .incoming == "north-1")' spans --table default --addr "$near")" = true ] && break
done
sleep 0.15; cs dev cut east-1 west-1; sleep 15
heal
must cell failback north-1 --timeout 2m
