# Every write to a table waits. A home's standby is far behind, so only the keeper has the last writes, and then the home dies.
# The keeper's cell is up, or away at first, or crashes in mid failover. No acknowledged write may go, and the salvage may list none.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table create payments --wait-remote; heal; needs_keepers
record -table payments -keeper -waits -rate 200 -size 512 -large 0
shuffle up away crashes
for keeper_is in $shuffled; do
	shuffle west-1 north-1; read -r standby keeper <<<"$shuffled"
	cells_may_stop
	cs dev link east-1 $standby --delay 40ms --rate 50kbit; sleep 5; nap 4
	cs dev kill --machine east-1
	case $keeper_is in
	away) cs dev cut $keeper; cs cell failover east-1 --max-loss 10m --json --timeout 15s; cs dev heal ;;
	crashes) (nap 8; cs dev restart $keeper) & ;;
	esac
	fail_over east-1 && TABLE=payments claim recovers "every key serves after the failover" within 60 serves
	[ $keeper_is != crashes ] || wait $!
	heal || break
	salvage_all east-1 west-1 north-1
	must cell failback east-1 --timeout 2m; heal; serving write all 7
done
