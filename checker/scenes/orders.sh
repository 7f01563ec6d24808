# Orders of a durable inventory are returned, updated, canceled, archived, listed and followed, while nodes die, links are cut and
# a cell is failed over. A token that can only make backups adds increments meanwhile, and some are killed. The inventory is then
# restored beside itself at several moments. BACKUP_TO may name a path in a bucket.
TLS=0 up --nodes 4 --batch 1 "${lean[@]}" "${quick[@]}"
must inventory create default --keep 6s --feed 1h --wait-remote --shards 2; heal
record -rate 50 -size 256 -large 0
mass orders
chain=${BACKUP_TO:-$work/chain} backup_token=$(ask .token token create backups --role backup) moments=()
increment() { CELLSTONE_TOKEN=$backup_token CELLSTONE_ADDR=$(addrs) "$@" "$CELLSTONE" backup create "$chain" --incremental --timeout 3m; }
note_moment() { moments+=("$(date -u +%FT%T.%3NZ)"); }
sleep 10
claim recovers "the first backup succeeds" increment
for _ in 1 2 3; do
	cells_may_stop
	increment timeout -s KILL "$((1 + RANDOM % 8))" &
	for _ in 1 2; do choose_fault; cs dev $picked; nap 4; done
	note_moment; wait $!
	heal
done
pick "${cells[@]}"; victim=$picked
for other in $(others $victim | tr , ' '); do cs dev link $victim $other --delay 40ms --rate 300kbit; done
cells_may_stop
note_moment; increment & sleep 6; nap 6
pick cut kill; note_moment; cs dev $picked $victim; nap 3
claim recovers "the failover succeeds" fail_over $victim
claim unaided "durable shards reopen without their old cell" within 60 shards_open
wait $!; sleep 5; note_moment
claim recovers "a backup succeeds after a failover" within 150 increment # The cut of one that was killed lasts for 2 minutes.
make_whole $victim
note_moment
end_mass orders reports "orders, their listings, their feed and their stock are what callers were told"
claim recovers "the last backup succeeds" within 150 increment
restores_at() { "$CELLSTONE" backup restore "$chain" --inventory default --as "$1" --at "$2" && tool orders -restored "$1" -at "$2" "$work" >>"$work/orders.log" 2>&1; }
for i in "${!moments[@]}"; do
	claim backup-rows "an inventory is restored as it was at ${moments[i]}; see orders.log" restores_at "moment-$i" "${moments[i]}"
done
