# One link is cut in a cell, both ways and then one way. Then a cell is cut from the other cells, but not from the directory.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 1000
for way in "" --one-way; do
	cs dev cut east-1-n$((2 + RANDOM % 2)) --from east-1-n1 $way; sleep 5; serving write,gateways,streams all 15
	heal
done
cs dev cut east-1-n1 --from west-1-n1 --from north-1-n1; sleep 5; serving write,streams all 12
heal
cs dev cut east-1 --from west-1 --from north-1; serving write all 14
truthful() { ! "$CELLSTONE" status --addr "$(of east-1-n1 addr)" | grep '^Some keys are out of reach'; }
claim reports "status does not call keys out of reach while all are served" truthful
