# A cell's metadata range loses its majority for longer than any lease. Ranges that keep theirs must serve on.
up --cells 2 --nodes 9 --domains 9 --batch 1 "${lean[@]}" "${quick[@]}"
record -jobs
for fault in kill "disk --hang"; do
	three=$(ask '.ranges[] | select(.id == 1) | [.leader] + (.replicas - [.leader])[:2] | join(" ")' ranges --cell east-1)
	lost=$(ask "[.ranges[] | select(.table == \"default\" and (.replicas - (\"$three\" | split(\" \")) | length) < 2) | .first + \"-\" + .last] | join(\",\")" ranges --cell east-1)
	cells_may_stop
	cs dev $fault $three; sleep 3; serving write "all:$lost" 22
	heal
done
