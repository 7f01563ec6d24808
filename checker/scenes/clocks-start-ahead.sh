# A whole cell of a fleet starts with its clocks a day ahead, and they are put right. Then a cell that it is drained to does the same.
# No key may expire early, and no own request id may be freed.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -repeat-own-ids
sleep 5
start_ahead east-1 24h
claim recovers "the cell serves while its clocks are ahead" within 30 serves; serving write all 8
heal; serving write,streams all 7
start_ahead west-1 24h; sleep 8
((RANDOM % 2)) && heal
must cell drain east-1 --timeout 2m; serving write all 8
heal
must cell failback east-1 --timeout 2m; serving write,streams all 7
