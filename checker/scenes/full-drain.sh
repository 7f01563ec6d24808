# Every disk is full. The operator adds a node and drains a full one, as status advises, and a node restarts.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}"
record -large 0
cs dev disk east-1 --full; sleep 3; serving read all 8
cs dev add --domain rack-4; sleep 8
cs node drain east-1-n1 --detach; serving read all 15
cs dev restart "$(ask '[.nodes[] | select(.name != "east-1-n4")] | max_by(.leaders).name' status)"; sleep 8; serving read all 12
cs dev heal; sleep 5; must node drain east-1-n1 --cancel --timeout 1m
