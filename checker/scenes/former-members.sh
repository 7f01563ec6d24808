# A range moves off two of its three nodes. One was down meanwhile, and the other is wiped once it holds nothing.
# The third returns with an old disk, and the three are cut from the rest.
up --cells 1 --nodes 6 --batch 0 "${quick[@]}"
record -rate 1500 -large 0
read -r a b c <<<"$(ask '[.ranges[] | select(.table == "default")][0].replicas | join(" ")' ranges)"
cs dev save-disk $a; cs dev kill $c
must node drain $c --timeout 2m; must node drain $b --timeout 2m
cs dev wipe $b; sleep 8
cs dev kill $a; cs dev restore-disk $a; cs dev cut $a $b $c
poll; cs dev restart $a $c; sleep 10
cs dev heal; sleep 3
must node drain $b --cancel; must node drain $c --cancel
