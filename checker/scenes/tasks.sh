# A task's node is killed, paused or cut off while the task runs on; a machine freezes; a rack dies, and then the next scheduler.
up --cells 1 --nodes 6 --domains 6 --batch 3 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
shuffle kill pause cut frozen
for fault in $shuffled; do
	[ $fault = frozen ] && fault="pause --machine"
	cs dev $fault "$(busiest_batch_node)"; sleep 20
	heal
done
cs dev restart east-1-b1 east-1-b2 east-1-b3; sleep 3; heal
cs dev kill --machine "$(busiest_batch_node)" "$(controller east-1)"; sleep 8
cs dev kill "$(controller east-1)"; sleep 25
