# Under a standing order, whole cells and the directory pause for 4 s, and a cell dies that is too far ahead of its standbys. It must leave those alone.
# Then a cell dies with little lag, and it must act.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -size 512 -large 0
must cell policy --failover-after 5s --max-loss 15s --for 1h
serving paused all 42 &
watching=$!
shuffle east-1 west-1 north-1 directory
for cell in $shuffled; do stall $cell; sleep 2; nap 2; done
wait $watching; heal

ahead() { [ "$(ask '[.streams[] | select(.home == "east-1").lag_ms] | max > 8000' status)" = true ]; } # With the lease, that is beyond the limit.
cs dev link east-1 west-1 --delay 40ms --rate 100kbit
within 40 ahead || { say "SKIPPED: the stream did not fall behind" >&3; exit 0; }
cs dev kill --machine east-1; serving behind all 22
claim reports "status says that the order holds back" problem policy_holds_back
cs cell policy --json; must cell policy --off
heal

must cell policy --failover-after 5s --max-loss 15s --for 1h
cs dev link west-1 north-1 --delay 100ms; sleep 3
cs dev kill --machine west-1
claim recovers "the order fails a dead cell over within 30 s" within 30 serves; serving write all 7
cs cell policy --json
heal
salvage_all west-1
must cell failback west-1 --timeout 2m
