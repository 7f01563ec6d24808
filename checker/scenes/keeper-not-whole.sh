# A keeper dies during a failover, before the new home has read its log. The operator adopts that home, so the failover must cease to be whole
# in status, in a repeat and in the event log. When the cells return, their salvages must list what was dropped.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table alter default --wait-remote --home east-1; heal; needs_keepers
record -keeper -waits -rate 150 -size 2048 -large 0
roles
cells_may_stop
outrun_standby; sleep 8
cs dev link $standby $keeper --delay 40ms --rate 300kbit
cs dev kill --machine $home
cs cell failover $home --max-loss 10m --json --timeout 40s &
whole() { [ "$(ask "[.failovers[]? | select(.cell == \"$home\") | .whole // false] | unique | map(tostring) | join(\",\")" status)" = $1 ]; }
claim reports "the failover is whole at first" within 30 whole true
cs dev kill --machine $keeper; cs dev heal; sleep 4; tell_status
cs cell salvage $standby --json --forget
mark giving up the log of $home for $standby
must cell adopt $standby --json --others-stopped --timeout 30s
wait $!
claim reports "status withdraws whole" within 10 whole false
claim reports "the event log says so" grep -q not_whole <<<"$("$CELLSTONE" events --json --limit 5000)"
cs cell failover $home --max-loss 10m --json --timeout 10s
cs dev restart directory; tell_status
make_whole "${cells[@]}"
claim reports "it stays withdrawn" whole false
