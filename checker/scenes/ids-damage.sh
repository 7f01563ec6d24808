# Very many own ids are sent and repeated, while the files that hold them are damaged, cut short and deleted, and then while all disks fill.
DISK=900M
real_disks east-1-n{1,2,3}
up --cells 1 --nodes 3 --batch 0 "${busy[@]}" "${cramped[@]}" --node-flag=--min-free-space=64MiB
record -rate 600 -large 0
mass ids
sleep 20
for damage in "$CHECKER flip" 'truncate -s -5000' rm; do
	node=$(ask '[.ranges[] | select(.table == "default")][0].leader' ranges)
	cs dev kill $node
	claim recovers "the node has files of ids" $damage "$(of $node data_dir)"/store/retries/*
	for _ in 1 2 3; do
		[ "$(of $node process)" = exited ] && cs dev restart $node
		serving write all 8
	done
	heal && must node wait $node --timeout 3m || break
done
fill "$(controller east-1)"; serving write all 10
fill east-1-n{1,2,3}; sleep 5
cs dev restart east-1; sleep 8; serving read all 8
