# The faults that the dev commands cannot make.

# stall stops the processes of these nodes for 4 s, which `dev pause` and `dev resume` are too slow to time.
stall() {
	local pids=$(ask '.nodes[].pid' dev list "$@")
	mark fault: frozen "$@"
	kill -STOP $pids; sleep 4; kill -CONT $pids
}

# real_disks gives each of these nodes an ext4 file system of its own. Call it before up.
real_disks() {
	disks=("$@")
	for node; do
		mkdir -p "$CELLSTONE_DIR/data/$node" && truncate -s "${DISK:-2G}" "$work/$node.img" &&
			mkfs.ext4 -q -m 0 "$work/$node.img" && mount -o loop "$work/$node.img" "$CELLSTONE_DIR/data/$node" &&
			rmdir "$CELLSTONE_DIR/data/$node/lost+found" && sync -f "$CELLSTONE_DIR/data/$node" ||
			{ say "SKIPPED: it cannot mount a loop device" >&3; exit 0; }
	done
}
# fill leaves no byte free on these real disks, and freeze makes all writes to them hang.
fill() {
	local node size folder
	mark fault: filled "$@"
	for node; do
		folder=$CELLSTONE_DIR/data/$node
		for size in 64M 4M 256K 4K; do
			for _ in $(seq 64); do fallocate -l $size "$folder/ballast-$size-$_" 2>/dev/null || break; done
		done
	done
}
freeze() {
	mark fault: frozen "$@"
	for node; do fsfreeze -f "$CELLSTONE_DIR/data/$node"; done
}
# release ends the faults that `dev up` does not know of.
release() {
	local node
	for node in "${disks[@]}"; do
		mountpoint -q "$CELLSTONE_DIR/data/$node" && fsfreeze -u "$CELLSTONE_DIR/data/$node" 2>/dev/null
		rm -f "$CELLSTONE_DIR/data/$node"/ballast-*
	done
}
# power_cut ends these nodes at one instant, and loses all that they had not synced. They stay down.
power_cut() {
	local list=$("$CELLSTONE" dev list --json) node args=()
	for node; do
		args+=("$CELLSTONE_DIR/data/$node=$(jq --arg n "$node" '.nodes[] | select(.name == $n) | if .process == "exited" then 0 else .pid end' <<<"$list")")
	done
	"$CHECKER" note "$work" -must "$CHECKER" power-cut "${args[@]}"
	cs dev kill --machine "$@"
	for node; do
		for _ in $(seq 50); do umount "$CELLSTONE_DIR/data/$node" && break; sleep 0.1; done
		# A task's mount namespace may still hold the dead file system, and mount would then give us that one again.
		[ -z "$(losetup -j "$work/$node.img")" ] || { cp --sparse=always "$work/$node.img" "$work/copy.img" && mv "$work/copy.img" "$work/$node.img"; }
		mount -o loop "$work/$node.img" "$CELLSTONE_DIR/data/$node"
	done
}
# plain_disks moves these nodes, which must be down, to ordinary folders. `dev restore-disk` cannot replace a mount.
plain_disks() {
	local node folder
	for node; do
		folder=$CELLSTONE_DIR/data/$node
		cp -a "$folder" "$folder.plain" && umount "$folder" && rmdir "$folder" && mv "$folder.plain" "$folder"
	done
}

# real_network gives the scene a network of its own, in which it may use nft. Call it before up.
real_network() { ip link set lo up && nft list ruleset || { say "SKIPPED: it needs ip and nft" >&3; exit 0; }; }
# start_twin NODE FOLDER ADDRESS [WRAPPER...] plays another machine that has a node's name. No `dev` command reaches it.
start_twin() {
	local pid=$(of "$1" pid) dir=$(of "$1" data_dir) addr=$(of "$1" addr) args environment
	mapfile -d '' args <"/proc/$pid/cmdline"
	mapfile -d '' environment <"/proc/$pid/environ"
	args=("${args[@]/#$dir/$2}")
	args=("${args[@]/#$addr/$3}")
	args=("${args[@]/#$CELLSTONE_DIR\/faults.json/$work/no-faults.json}")
	"${@:4}" env "${environment[@]}" "${args[@]}" >>"$CELLSTONE_DIR/logs/twin-of-$1.log" 2>&1 3>&- &
	twin=$!
}
# adopt_twin NODE FOLDER ends both, and gives the node its twin's disk. The next heal starts it.
adopt_twin() {
	local dir=$(of "$1" data_dir)
	cs dev kill --machine "$1"
	kill -KILL "$twin" || mark the twin had exited
	wait "$twin"; twin=
	rm -rf "$dir" && mv "$2" "$dir"
}

# start_ahead CELL OFFSET crashes a cell, and starts it with all its clocks ahead.
start_ahead() {
	cells_may_stop
	cs dev kill --machine "$1"
	mark a cell starts ahead; must dev clock -- "$1" "$2"; cs dev restart "$1"
}
