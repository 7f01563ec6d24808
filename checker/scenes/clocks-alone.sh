# A cell that stands alone starts again and again, each time with its clocks 7 hours further ahead, and then with right ones.
# Its ttls may pass, so there are none. No own request id may be freed.
up --cells 1 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -slots=false -repeat-own-ids
for hours in 7 14 21 28; do
	sleep 3
	start_ahead east-1 ${hours}h
	claim recovers "the cell serves while its clocks are ahead" within 30 serves; serving write all 7
done
heal; serving write all 10
