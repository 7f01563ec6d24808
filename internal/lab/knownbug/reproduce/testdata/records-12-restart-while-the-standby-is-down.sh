#!/bin/bash
# A standby's cell is down, and two of the home's three nodes restart. The directory is up, and the home stays closed.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 0
key=$(key_at east-1) || no_scene "no key is at home in east-1"
fill "$key"
must dev kill "$(place "$key" standby)"
sleep 10
all_readable "$key" || no_scene "the home did not outlive its standby"
must dev restart east-1-n1 east-1-n2
within 45 all_readable "$key" && gone "the home serves on the directory's word"
an_error
bug "45 s after the restart, a home that has all its nodes and reaches the directory serves nothing"
