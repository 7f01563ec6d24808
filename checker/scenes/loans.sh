# Batch nodes are lent and returned, while they, the schedulers and the directory fail.
up --cells 2 --nodes 3 --batch 3 "${lean[@]}"
record -rate 400 -large 0 -jobs -checkout 12
for round in 1 2 3; do
	pick east-1 west-1 && cell=$picked && node=$cell-b$((1 + RANDOM % 3))
	pick "cut $node" "kill $node" "restart $cell-n1" "restart directory" "restart $cell-b1 $cell-b2 $cell-b3" "pause $node"
	(sleep 0.$((RANDOM % 10)); [ $round = 1 ] || cs dev $picked) &
	cs loan create loan-$round --nodes 3 --for 1h --grace 2s --request-id loan-$round
	wait $!
	sleep 3; must loan create loan-$round --nodes 3 --for 1h --grace 2s --request-id loan-$round --wait --timeout 5m --json
	sleep 8
	pick "kill --machine $cell/rack-2" "restart $cell-n2" "cut $node"
	[ $round = 1 ] || { heal; cs dev $picked; }
	must loan return loan-$round --wait --timeout 5m --json
	sleep 3; heal
done
