# A bit is changed in each file of one node's log, and then of its store. Damage must never be served or copied.
# The node may end when it finds some, as long as starting it again is enough.
up --cells 1 --nodes 3 --batch 0 "${busy[@]}"
record -size 512
pick east-1-n{1,2,3} && node=$picked
for files in 'log/*.log' 'store/*.sst' 'store/*.blob'; do
	cs dev kill $node
	"$CHECKER" note "$work" "$CHECKER" flip "$(of $node data_dir)"/$files
	for _ in 1 2 3; do
		[ "$(of $node process)" = exited ] && cs dev restart $node
		serving write all 8
	done
	heal || break
done
