#!/bin/bash
# A cell whose spans have no standby is restored from old disks, while the directory runs on and has heard from it since.
# It serves the old value, and nothing reports the loss.
. "$(dirname "$0")/lib.sh"

up --cells 1 --directory --nodes 3 --batch 0
insist put k old
must dev save-disk east-1
insist put k new
sleep 15
must dev restore-disk east-1
within 45 cellstone get k --timeout 3s || gone "the restored home stays closed"
value=$(cat "$work/out")
sleep 5
problems
[ "$value" = new ] && gone "the write was kept"
cellstone status --json | jq -e '[.problems[].code] | index("went_back")' >/dev/null && gone "status reports that the cell went back"
bug "the key reads \"$value\" after \"new\" was acknowledged 15 s before the restore, and status does not report it"
