#!/bin/bash
# P6a, B9, P15c. A drain of west-1 moves the standby of east-1's span to north-1. A partition begins just as the directory
# decides that, so east-1 and west-1 do not hear of it. east-1 goes on acknowledging writes with west-1's lag, and checks
# the table's lag limit against west-1. It is then lost, and the failover promotes north-1.
# It exits 1 if the failover drops a write that a later acknowledgment's lag had covered.
# Usage: SCRIPT [control]. The control begins the partition once east-1 has heard of the new standby.
. "$(dirname "$0")/lib.sh"

now() { echo $((${EPOCHREALTIME/./} / 1000)); }
up --nodes 3 --batch 0
must table create orders --lag-limit 2s
home=$(addr_of east-1-n1)
CELLSTONE_TOKEN=$(admin_token)
export CELLSTONE_TOKEN
place() { cellstone locate "$1" --table orders --json "${@:2}" | jq -r '.home + " " + .standby'; }
for i in $(seq 200); do
	key=count-$i
	[ "$(place "$key")" = "east-1 west-1" ] && break
done
[ "$(place "$key")" = "east-1 west-1" ] || no_scene "no key is copied from east-1 to west-1"
for near in east-1 west-1; do
	must dev link "$near" north-1 --delay 250ms
	must dev link "$near" directory --delay 450ms
done

# Each line has the count, when the call began and ended, and the lag in its answer.
while [ ! -e "$work/stop" ]; do
	began=$(now)
	answer=$(cellstone add "$key" --by=1 --table orders --cell east-1 --addr "$home" --timeout 1s --json 2>/dev/null) &&
		echo "{\"began\": $began, \"ended\": $(now), \"answer\": $answer}"
	sleep 0.1
done >"$work/acknowledged" &
writer=$!

exec 3< <(timeout 120 tail -s 0.01 -qn0 -F "$CELLSTONE_DIR"/logs/directory-*.log)
must cell drain west-1 --detach
grep -qm1 'span backfilled.*table=orders.*home=east-1 standby=north-1' <&3 || no_scene "the standby was not replaced"
[ "${1:-}" != control ] || sleep 4
must dev cut east-1 west-1
sleep 9
touch "$work/stop"
wait "$writer"
must dev kill east-1
must dev heal
sleep 3
must cell failover east-1 --max-loss 2m --partial
cat "$work/must.out"
[ "$(cellstone get "$key" --table orders --json | jq -r .cell)" = north-1 ] || no_scene "north-1 is not the new home"
kept=$(cellstone get "$key" --table orders) || no_scene "the key cannot be read"

jq -s --argjson kept "$kept" '
	map(select(.answer.value > $kept)) | .[0] as $first | {
		kept: $kept, dropped: length, dropped_over_ms: (if length > 0 then .[-1].began - $first.ended else 0 end),
		understated: map({count: .answer.value, stated_lag_ms: .answer.lag_ms, true_lag_at_least_ms: (.began - $first.ended)} |
			select(.stated_lag_ms != null and .stated_lag_ms < .true_lag_at_least_ms))
	} | .last_understated = .understated[-1] | .understated |= length' "$work/acknowledged" >"$work/verdict" || no_scene "no record"
echo "The table's lag limit is 2000 ms. $(jq -c . "$work/verdict")"
jq -es 'any(.answer.lag_ms != null)' "$work/acknowledged" >/dev/null || no_scene "no acknowledgment stated a lag"
jq -e '.understated == 0 and .dropped_over_ms < 3000' "$work/verdict" >/dev/null || bug "the failover dropped writes that acknowledgments had called copied"
