# A home dies, and its standby may or may not have gone back. After a restore of a few seconds, a failover must be refused. After restarts
# in turn, it must state its loss. After a crash in mid failover, the standby must open with every job and every write that waited.
up --cells 2 --nodes 3 --batch 2 "${lean[@]}" "${quick[@]}"
drained() { must cell drain west-1 --timeout 2m; heal; } # So that west-1 stands by for everything, and is home to nothing.
drained
record -rate 300 -large 0 -jobs
refused() { cs cell failover east-1 --max-loss 10m --json --timeout 30s | grep -q '"code":"lag_unknown"'; }
bounded() { fail_over east-1 && [ "$(ask .possible_loss_ms cell failover east-1 --max-loss 10m)" != null ]; }
comes_back() { heal; salvage_all east-1 west-1; must cell failback east-1 --timeout 2m; drained; }

old_copy west-1; must dev save-disk west-1; sleep 1; nap 3
cs dev kill --machine east-1; put_back west-1
claim reports "a failover to a standby that may have gone back is refused" within 20 refused
heal; serving write,streams all 7

cells_may_stop
cs dev kill --machine east-1
for node in $(storage west-1); do
	must dev stop $node; cs dev kill --machine $node; cs dev restart $node; must node wait $node --timeout 1m
done
claim recovers "after restarts in turn, a failover states its loss" bounded; serving write all 7
comes_back

cells_may_stop
cs dev kill --machine east-1
(within 10 problem failover_in_progress; sleep 2; nap 2; cs dev restart $(storage west-1)) &
claim recovers "the failover succeeds with no adoption" fail_over east-1 --accept-unknown-loss
wait $!; serving write all 7
comes_back
