# A disk is replaced, and its rebuild is slow. If status says meanwhile that a node can be lost, one is.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}" --node-flag=--snapshot-rate=512KiB
record -size 1024 -large 0
sleep 15
cs dev wipe east-1-n2; serving write all 8
if [ "$(ask '.cells[0].can_lose' status)" -ge 1 ]; then
	cs dev pause east-1-n3; serving write all 10
fi
