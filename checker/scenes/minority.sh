# Each kind of fault in turn, on the controller's node or on its whole rack. Writes must go on through all of them.
up --cells 1 --nodes 6 --batch 2 "${quick[@]}"
record -jobs
for fault in "kill --machine" "pause --machine" stop cut "cut --one-way" "disk --hang" "disk --fail-syncs" "slow" "slow --loss 10%" "slow --sync-delay 300ms"; do
	node=$(controller east-1)
	pick "$node" "east-1/$(of "$node" domain)"
	[ "${fault%% *}" = slow ] && picked=$node
	cs dev $fault "$picked"; serving write all 8
	poll; heal
done
