#!/bin/bash
# A cell was lost and failed over, and every span has its home and its standby elsewhere. A later power cut closes every key.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 0
keys=(k{1..24})
must dev kill east-1
insist cell failover east-1 --max-loss 1h
replaced() { cellstone spans --json | jq -e 'all(.spans[]; .home != "east-1" and (.standby // "") != "" and .standby != "east-1")'; }
within 120 replaced || no_scene "the spans got no new standbys"
fill "${keys[@]}"
sleep 10
must dev restart west-1 north-1 directory
within 45 all_readable "${keys[@]}" && gone "the fleet serves again with no operator"
closed=$(unreadable "${keys[@]}")
an_error
bug "45 s after every machine in use came back, $closed of 24 keys cannot be read"
