# Upgrades from an earlier commit, by docs/operations/upgrade.md.

# released COMMIT makes the fleet and the command line those of an earlier commit, until upgrade. The load keeps that commit's Go client,
# since a newer one need not work with older nodes. Call it before up.
released() {
	local old=$(dirname "$CELLSTONE")/$1/cellstone
	[ -x "$old" ] || { say "SKIPPED: the checkout's history lacks $1" >&3; exit 0; }
	RECORDER=${old%/*}/checker newest=$CELLSTONE CELLSTONE=$work/cellstone
	ln -s "$old" "$CELLSTONE"
}
protocol() { "$1" version | grep -o 'protocol [0-9]*'; }
# upgrade restarts the nodes of each cell in turn if the two programs have one protocol, and otherwise stops the whole fleet once.
upgrade() {
	local old=$(protocol "$CELLSTONE") cell node rolling=()
	if [ "$old" != "$(protocol "$newest")" ]; then
		cells_may_stop
		must dev stop $(ask '.nodes[].name' dev list)
		ln -sfn "$newest" "$CELLSTONE"
		must dev restart $(ask '.nodes[].name' dev list)
		claim recovers "every key serves after the upgrade" within 60 serves
		return
	fi
	ln -sfn "$newest" "$CELLSTONE"
	for cell in $(ask '[.nodes[].cell] | unique[]' dev list); do
		for node in $(ask '.nodes[].name' dev list $cell); do
			must node wait $node --timeout 2m && cs dev stop $node && cs dev restart $node && must node wait $node --timeout 2m || break
		done &
		rolling+=($!)
	done
	while kill -0 "${rolling[@]}" 2>/dev/null; do serving write all 10; done
	wait "${rolling[@]}"
}
# loaded_upgrade is the whole of an upgrade's scene. The fleet has jobs, writes that wait for a salvage, and a backlog.
loaded_upgrade() {
	up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
	record -rate 300 -size 256 -large 0 -jobs
	backup; wait "${backing[@]}"; backing=()
	cells_may_stop
	cs dev cut east-1; sleep 2
	claim recovers "the failover succeeds" fail_over east-1
	heal
	cs dev link west-1 north-1 --delay 40ms --rate 300kbit; serving write all 8
	upgrade
	heal; serving write,streams all 8
	salvage_all east-1
	must cell failback east-1 --timeout 2m; serving write all 8
}
