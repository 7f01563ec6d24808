# A failed cell returns with dropped writes, and the operator tries to free them at each wrong moment: with nowhere to write the list, with a new home
# that is silent or cold, and just as one goes back to old disks. Nothing may be freed that was not listed, or that the home has lost.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 150 -large 0 -vouchers
old_copy west-1; must dev save-disk west-1
cells_may_stop
for other in west-1 north-1; do cs dev link east-1 $other --delay 40ms --rate 50kbit; done; sleep 5
cs dev kill --machine east-1
claim recovers "the failover succeeds" fail_over east-1
heal
listed() { "$CELLSTONE" cell salvage east-1 --json | jq -ec '.writes | select(length > 0)' >"$work/$1.json"; }
# kept WHEN COMMAND... demands that the command fails, and that the list is as it was once the faults have ended.
kept() {
	"${@:2}" && claim reports "--forget is refused $1" false
	heal; within 30 listed now
	claim salvage "nothing is freed $1" cmp "$work/first.json" "$work/now.json"
}
forget() { "$CELLSTONE" cell salvage east-1 --json --forget --timeout 6s "$@"; }
to_full_disk() { forget >/dev/full; }
to_closed_pipe() { (set -o pipefail; forget | true); }
after() { cells_may_stop; cs dev "$@"; forget >/dev/null; }
claim reports "the salvage lists the dropped writes" within 30 listed first
kept "with --allow-uncertain" forget --allow-uncertain
kept "if the disk is full" to_full_disk
kept "if nobody reads the list" to_closed_pipe
kept "while a home is paused" after pause north-1
kept "while a home is cut off" after cut west-1
kept "without the directory" after pause directory
put_back west-1
claim reports "--forget is refused once a home has gone back" eval '! within 10 forget >/dev/null'
claim recovers "the failover of that home succeeds" fail_over west-1 --partial
make_whole "${cells[@]}"
