# Very many keys expire and are written again, while ranges split together, cells lose power, and spans move.
everything=({east,west}-1-n{1,2,3})
real_disks "${everything[@]}"
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--split-size=2MiB --node-flag=--memtable-size=2MiB
must table alter default --feed 1h; heal
record -rate 100 -large 0 -feed
mass expiries -keys 200000; mass ids -rate 1000
cells_may_stop
for round in $(seq "${ROUNDS:-6}"); do
	sleep 10; nap 10
	pick east-1 west-1 && cell=$picked
	case $((round % 3)) in
	0) must cell drain $cell --timeout 3m; sleep 12; must cell failback $cell --timeout 3m ;;
	1) power_cut $cell-n{1,2,3} ;;
	2) pick $cell-n{1,2,3}; power_cut $picked; sleep 8 ;;
	esac
	heal
done
