# A cell of a fleet loses power, and one voter of its metadata range does not return. Ranges with no replica there must serve unaided,
# and the others after the command that status names. No disk is old, so nothing may be lost.
known_bug records-6 unaided
real_disks east-1-n{1..6}
up --cells 2 --nodes 6 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
shuffle $(ask '.ranges[] | select(.id == 1).replicas[]' ranges --cell east-1); read -r dead voters <<<"$shuffled"
rest=$(storage east-1 | grep -vx $dead)
its=$(ask "[.ranges[] | select(.table == \"default\" and any(.replicas[]; . == \"$dead\")) | .first + \"-\" + .last] | join(\",\")" ranges --cell east-1)
cells_may_stop
nap 3; power_cut east-1-n{1..6}; cs dev restart $rest
unaided "$its"
claim advice "every key serves after the command that status names" trusted $voters $rest; serving write all 10
