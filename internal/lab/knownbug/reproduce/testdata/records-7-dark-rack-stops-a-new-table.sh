#!/bin/bash
# One rack of three is dark in one cell. A new table's keys in that cell cannot be written.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 0
must dev kill west-1/rack-1
sleep 8
cellstone table create orders 2>&1 | tail -3
writes() { local i; for i in $(seq 24); do cellstone put "k$i" v --table orders --timeout 4s >/dev/null 2>"$work/error-$i" && echo ok & done | grep -c ok; }
done_count=$(writes)
an_error
problems
[ "$done_count" = 24 ] && gone "every key of the new table takes writes"
bug "with one rack dark, $((24 - done_count)) of 24 keys of a new table cannot be written"
