# Ranges split all the time, several at once, and the power is cut just as a node logs one. Keys expire meanwhile.
DISK=1G
real_disks east-1-n{1,2,3}
up --cells 1 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--split-size=1MiB --node-flag=--memtable-size=2MiB --node-flag=--log-size=16MiB
record -rate 400 -size 1024 -large 0
mass ids -rate 2000; mass expiries -rate 2000 -keys 50000
for round in $(seq "${ROUNDS:-12}"); do
	pick east-1-n{1,2,3} "$(echo east-1-n{1,2,3})" "$(echo east-1-n{1,2,3})"
	pids=$(ask '.nodes[].pid' dev list $picked)
	sleep 3
	timeout 20 grep -qm1 'splitting a range' < <(timeout 20 tail -qn0 -f "$CELLSTONE_DIR"/logs/east-1-n?.log)
	kill -STOP $pids
	power_cut $picked
	heal || break
done
