# A script restores a home, and adopts and salvages it as soon as it can: with near standbys, with a far one, and with one that is cut off
# just after the restart.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
for link in near far cut; do
	snapshot east-1; sleep 5; nap 2
	[ $link = near ] || cs dev link east-1 west-1 --delay 400ms
	put_back east-1
	[ $link != cut ] || { within 20 problem went_back; nap 3; cs dev cut east-1 --from west-1; }
	for ((end = SECONDS + 10; SECONDS < end; )); do cs cell adopt east-1 --json --timeout 10s && sleep 0.5; done
	for cell in west-1 north-1; do cs cell salvage $cell --json --forget; done # It may be refused.
	cs dev heal
	claim advice "every key serves after the adoption" advised 'cell adopt east-1'
	heal || break
	salvage_all west-1 north-1 east-1; serving write,streams all 7
done
