# A cell is drained while a range has 40 MiB waiting for its standby. After the failback it is failed over with such a backlog,
# and a cell is added before the salvage. BACKLOG=20 leaves the trigger out.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--ranges-per-node=3
record -rate 400 -large 0 -settle 20s
pile_up() {
	local span=$(spans_where '.home == "east-1"')
	cs dev link east-1 west-1 --rate 2mbit
	claim recovers "the home takes a backlog" tool bulk put -keys "${BACKLOG:-44}" -middle "${span%%,*}"
}
pile_up; cs cell drain east-1 --detach; serving write all 8
cs dev heal; must cell drain east-1 --timeout 90s; serving write all 7
must cell failback east-1 --timeout 90s
pile_up; cs dev kill east-1
claim recovers "the failover succeeds" fail_over east-1
heal
cs dev add-cell; serving write all 20
salvage_all east-1
must cell failback east-1 --timeout 45s
SETTLE=45
