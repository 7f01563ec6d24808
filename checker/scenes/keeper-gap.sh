# A home is cut from its standby and its keeper until its backlog overflows. The keeper returns first, so its log has a gap beyond the standby's end,
# and then the home dies. The operator accepts no unknown loss, so the failover is refused, or nothing that waited is gone and every key serves.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--backlog-size=1MiB --node-flag=--backfill-rate=1MiB
must table alter default --keeper --home east-1; heal; needs_keepers
record -keeper -vouchers -rate 150 -size 512 -large 0
for _ in 1 2 3; do
	roles || break
	cells_may_stop
	cs dev cut $home --from $standby; cs dev cut $home --from $keeper
	tool bulk put -keys 96 -size 131072; nap 4
	cs dev heal
	pick "cut $standby" "cut $home --from $standby" "link $home $standby --delay 40ms --rate 50kbit"; cs dev $picked; sleep 2; nap 8
	cs dev kill --machine $home; cs dev heal; tell_status
	cs cell failover $home --max-loss 10m --json --timeout 20s &&
		claim recovers "every key serves after the failover" within 30 serves
	make_whole "${cells[@]}" || break
done
