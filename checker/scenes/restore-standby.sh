# A home is lost, and one of its standbys is restored from old disks and then promoted. The restore comes before the failover, and the second
# time while it waits for the leases. It must state the older cut-off and the whole loss, or say that it cannot, or be refused, or stay closed
# until the operator adopts it as status says. The old home's salvage must list whatever is gone.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must cell drain west-1 --timeout 2m
must table create orders --regions east,west; heal # So west-1 holds standbys, and is home to nothing.
record -table orders -rate 300 -large 0
promote() {
	local flag
	for flag in '' '' '' --accept-unknown-loss{,,}; do
		cs cell failover east-1 --max-loss 10m --json --timeout 30s $flag && return
		if [[ $? = 4 && $when = during ]] && problem went_back; then
			TABLE=orders claim advice "every key serves once the promoted standby is adopted" advised 'cell adopt west-1'
			return
		fi
		sleep 2
	done
	return 1
}
for when in before during; do
	old_copy west-1; must dev save-disk west-1; sleep 20; nap 4
	cs dev kill --machine east-1
	[ $when = during ] || { put_back west-1; nap 4; }
	promote &
	promoting=$!
	[ $when = before ] || { sleep 2; nap 2; put_back west-1; }
	wait $promoting && serving write all 8 # A refusal loses nothing.
	heal || break
	salvage_all east-1 west-1 north-1
	must cell failback east-1 --timeout 2m; heal; serving write,streams all 7
done
