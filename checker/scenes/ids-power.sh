# Very many own ids are sent and repeated, through power cuts on real ext4, splits and a rebuild. They are free again after a minute.
DISK=1500M
real_disks east-1-n{1,2,3,4}
up --cells 1 --nodes 4 --domains 4 --batch 0 "${busy[@]}" "${cramped[@]}" --node-flag=--own-id-window=60s --node-flag=--retry-window=60s
record -rate 100 -large 0
mass ids -window 60s
for round in $(seq "${ROUNDS:-9}"); do
	sleep 8; nap 8
	pick east-1-n{1,2,3,4}
	case $((round % 3)) in
	0) power_cut $picked; sleep 20 ;;
	1) power_cut east-1-n{1,2,3,4} ;;
	2) power_cut east-1-n{1,2,3,4}; cs dev restart east-1; nap 3; power_cut east-1-n{1,2,3,4} ;;
	esac
	heal
done
