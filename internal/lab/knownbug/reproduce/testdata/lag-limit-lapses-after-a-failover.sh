#!/bin/bash
# docs/cells.md: a table with a lag limit refuses writes once its standby is that far behind, "and that includes a
# standby that is down". A span that has just been promoted has no standby at all. It exits 1 if such a span still takes
# writes 20 s later, with a limit of 1 s. All of them would be lost with that cell.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0
must table create orders --lag-limit 1s
sleep 3
for i in $(seq 20); do
	case $(cellstone put --table orders "order-$i" v --json | jq -r .cell) in
	east-1) promoted=order-$i ;;
	west-1) other=order-$i ;;
	esac
done
cellstone dev kill east-1 >/dev/null
must cell failover east-1 --max-loss 5m
for key in "$promoted" "$other"; do cellstone put --table orders "$key" first --timeout 2s >/dev/null 2>&1; done
sleep 20
echo "a key whose standby is dead: $(cellstone put --table orders "$other" late --timeout 2s 2>&1 | head -1)"
echo "a promoted key: $(cellstone put --table orders "$promoted" late --timeout 2s --json 2>&1 | head -1)"
[ "$(cellstone get --table orders "$promoted")" != late ]
