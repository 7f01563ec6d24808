# What the scenes of keepers share.

# kept_load starts the recorder. If half the seed is odd, every write to its table waits. Otherwise some do, and it shops in a durable inventory.
kept_load() {
	if ((SEED / 2 % 2)); then
		must table create payments --wait-remote --feed 1h; heal; needs_keepers
		TABLE=payments
		record -table payments -keeper -waits -vouchers -feed -rate 150 -size 512 -large 0
	else
		kept_shop
	fi
}
kept_shop() { must table alter default --keeper; needs_keepers; durable_shop 15s -keeper -rate 150 -size 512; }
others() { printf '%s\n' "${cells[@]}" | grep -vxF -f <(printf '%s\n' "$@") | paste -sd,; }
# roles names the cells of one span: $home, $standby and $keeper.
roles() {
	local spans
	mapfile -t spans < <(ask ".spans[] | select(.table == \"${TABLE:-default}\" and .standby and .keeper) | [.home, .standby, .keeper] | join(\" \")" spans)
	[ ${#spans[@]} -gt 0 ] || { claim recovers "a span has a standby and a keeper" false; return 1; }
	pick "${spans[@]}"
	read -r home standby keeper <<<"$picked"
	mark home $home, standby $standby, keeper $keeper
}
# far puts 80 ms between the regions, until the next heal.
far() { cs dev link east west --delay 40ms; cs dev link east north --delay 40ms; cs dev link west north --delay 40ms; }
# outrun_standby leaves the last writes of $home with only its keeper.
outrun_standby() { cs dev link $home $standby --delay 40ms --rate 50kbit; sleep 3; nap 4; }
# make_whole ends the faults. No shard may then need an operator, and these cells are salvaged and failed back.
make_whole() {
	heal || return
	reopens
	salvage_all "$@"
	for cell; do must cell failback $cell --timeout 2m; done
	heal
}
