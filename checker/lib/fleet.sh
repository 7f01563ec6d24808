# Starting a fleet and its load, and asking about them.

# up takes the flags of `dev up`. A fleet with an odd seed speaks TLS, unless TLS is 0. Replicas compare their contents often.
up() {
	local tls=
	((${TLS:-SEED % 2})) && tls=--tls
	"$CELLSTONE" dev up --detach --netem=false $tls --node-flag=--no-cgroups --node-flag=--audit-every=20s "$@" ||
		{ say "BROKEN: the fleet did not start; see $work/notes.log" >&3; exit 1; }
	CELLSTONE_TOKEN=$("$CELLSTONE" endpoints --json | jq -r .token)
	export CELLSTONE_TOKEN
}
# These make flushes, splits, snapshots, repairs and backfills happen within a scene.
busy=(--node-flag=--dead-after=15s --node-flag=--steady-after=3s --node-flag=--split-size=4MiB --node-flag=--log-size=16MiB --node-flag=--memtable-size=2MiB)
cramped=(--node-flag=--memory=256MiB --node-flag=--cache-size=2MiB) # The filters of 75,000 own ids fit in memory.
quick=(--node-flag=--steady-after=3s)
lean=(--node-flag=--no-disk-reserve) # It saves 95 MiB for each node, in scenes that fill no disk.

# record takes the flags of `checker record`.
record() {
	local ca=()
	[ -f "$CELLSTONE_DIR/authority/ca.pem" ] && ca=(-ca "$CELLSTONE_DIR/authority/ca.pem")
	"${RECORDER:-$CHECKER}" record -cellstone "$CELLSTONE" "${ca[@]}" "$@" "$work" &
	recorder=$!
	sleep 5
	kill -0 $recorder || { recorder=; say "BROKEN: the recorder did not start; see $work/notes.log" >&3; exit 1; }
}
# mass ids|expiries|renewals|rivals|follow [FLAG...] starts a load that is too large for the record, and checks its own answers. Its log is beside the record.
mass() {
	CELLSTONE_ADDR=$(addrs) "${RECORDER:-$CHECKER}" "$@" "$work" >"$work/$1.log" 2>&1 3>&- &
	masses[$1]=$!
}
declare -A masses=()
end_mass() { [ -z "${masses[$1]:-}" ] || { kill "${masses[$1]}"; claim $2 "$3; see $1.log" wait "${masses[$1]}"; unset "masses[$1]"; }; }
end_masses() {
	end_mass expiries ttl "none of very many keys goes early or comes back"
	end_mass renewals ttl "a ttl that is changed when it is due holds, and the feed has each expiry once"
	end_mass rivals cart-once "a new cart that two clients use ends as both were told"
	end_mass ids retry "each of very many own ids is applied once"
	end_mass follow feed-gap "a distant consumer gets each change once, and in order"
}
repeat_ids() { tool ids -restored "$work" >>"$work/ids.log" 2>&1; }
cs() { "$CHECKER" note "$work" "$CELLSTONE" "$@"; }         # Runs cellstone, on the record.
must() { "$CHECKER" note "$work" -must "$CELLSTONE" "$@"; } # The same, but the check fails unless it succeeds.
mark() { "$CHECKER" note "$work" echo "$@"; }
# flood starts many more writers for 8 s, and poll starts readers at every node for 4 s.
flood() { kill -USR1 "$recorder"; }
poll() { kill -USR2 "$recorder"; }

ask() { "$CELLSTONE" "${@:2}" --json | jq -r "$1"; } # FILTER COMMAND...

of() { ask ".nodes[] | select(.name == \"$1\") | .$2" dev list; } # NODE FIELD
addrs() { ask '[.nodes[].addr] | join(",")' dev list "$@"; }
controller() { ask '.ranges[] | select(.id == 1) | .leader' ranges --cell "$1"; } # It runs the scheduler too.
bounds() { ask '[.ranges[] | select(.table == "default") | .first + "-" + .last] | join(",")' ranges; }
service() { ask '.jobs[] | select(.name | endswith("-service")) | .name' job list; }
busiest_batch_node() { ask '[.tasks[].node] | group_by(.) | max_by(length)[0]' job status "$(service)"; }

tool() { CELLSTONE_ADDR=$(addrs) "$CHECKER" "$@"; }
serves() { tool serves "${TABLE:-default}" "$@"; } # Every key takes a write now. It takes -wait and -except.
within() { local end=$((SECONDS + $1)); until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done; }
problem() { [ "$(ask "any(.problems[]; .code == \"$1\")" status)" = true ]; }
spans_where() { ask "[.spans[] | select(.table == \"default\" and ($1)) | .first + \"-\" + .last] | join(\",\")" spans; }
tell_status() { cs status --json >/dev/null; ask '.verdict, (.problems[] | "  " + .code + ": " + .message)' status; }

eventually() { for _ in $(seq "${WITHIN:-15}"); do "$@" && return; sleep 1; done; return 1; }

# heal ends every fault, and the fleet must then settle. If it does not, its state is kept.
heal() {
	release
	cs dev list --json >/dev/null
	cs dev up --detach --netem=false --timeout "${SETTLE:-150}s" && return
	{ date; "$CELLSTONE" status; "$CELLSTONE" spans; "$CELLSTONE" ranges; } >>"$work/unsettled.txt"
	return 1
}
