# A cell of 30 storage nodes. Pauses of 4 s roll across it, and must cost nothing. Then a rack dies, is rebuilt, and a second dies.
up --cells 1 --nodes 30 --domains 5 --batch 3 "${lean[@]}" "${quick[@]}" --node-flag=--dead-after=15s
record -jobs -large 0
serving undisturbed,write all 45 &
watching=$!
for round in 1 2 3 4 5 6; do
	pick "east-1-n$((1 + RANDOM % 30))" "east-1-b$((1 + RANDOM % 3))" "$(controller east-1)"
	((round % 2)) || picked="east-1-n$round east-1-n$((round + 10)) east-1-n$((round + 20))" # A tenth of the cell, in one rack.
	stall $picked; sleep 3
done
wait $watching; heal; sleep 3 # A task is known to have outlived the window only by its later reports.
cs dev kill --machine east-1/rack-1; serving write all 20
rebuilt() { [ "$(ask '[.nodes[] | select(.domain == "rack-1") | .replicas] | add' status)" = 0 ]; }
WITHIN=120 claim recovers "the replicas of a dead rack are rebuilt within two minutes" eventually rebuilt &&
	{ sleep 3; cs dev kill --machine east-1/rack-2; serving write all 10; }
