# A table is made while a rack is dark. It must take every key, or be refused whole. Then another cell is lost, and its spans need new standbys.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0
cs dev kill --machine west-1/rack-1; sleep 4
serving write,streams all 25 &
watching=$!
cs table create orders --timeout 25s; made=$?
wait $watching
whole() { if ((made == 2 || made == 3)); then [ "$(ask 'any(.spans[]; .table == "orders")' spans)" = false ]; else TABLE=orders within 20 serves; fi; }
claim recovers "a table that is made while a rack is dark takes every key, or is refused whole" whole
cs dev kill --machine north-1
claim recovers "the failover succeeds" fail_over north-1 --partial; serving write all 7
claim recovers "the promoted spans get standbys while the rack is dark" within 40 serves -wait
tell_status; heal
must table create orders --timeout 1m
TABLE=orders claim recovers "the table serves once the rack is back" within 30 serves -wait
salvage_all north-1
must cell failback north-1 --timeout 2m
