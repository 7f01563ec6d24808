#!/bin/bash
# One node of three is dead, and another is restarted in a planned way. Two of three are up, with all their data, and no key is served.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 0
keys=(k{1..12})
fill "${keys[@]}"
must dev kill east-1-n1
within 20 all_readable "${keys[@]}" || no_scene "the cell did not survive one dead node"
must dev stop east-1-n2
must dev restart east-1-n2
within 75 all_readable "${keys[@]}" && gone "two nodes of three serve after one of them has restarted"
closed=$(unreadable "${keys[@]}")
problems
bug "75 s after the restart, with two nodes of three up, $closed of 12 keys cannot be read"
