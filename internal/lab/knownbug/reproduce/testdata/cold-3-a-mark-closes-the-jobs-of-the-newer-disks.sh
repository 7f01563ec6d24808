#!/bin/bash
# cells.md, Marks: "`cell adopt` does [open it], and so does putting the newer disks back."
# A cell is restored by mistake, and its newer disks are put back. No client writes meanwhile. It exits 1 if a mark then closes its jobs.
# Usage: SCRIPT [control]. The control never starts on the old disks.
. "$(dirname "$0")/lib.sh"


up --cells 1 --directory --nodes 3 --batch 0
must put order new
sleep 20 # The scheduler has then stored all that it has to.
must dev save-disk east-1
must put order paid
sleep 4
must dev kill east-1
must dev save-disk east-1 --copy new
if [ "${1:-}" != control ]; then
	must dev restore-disk east-1
	must dev restart east-1
	sleep 8
fi
must dev restore-disk east-1 --copy new
must dev restart east-1
must get order --timeout 30s
cellstone job list --timeout 25s && exit 0
cellstone status --json | jq -er '.problems[] | select(.code == "went_back") | .message' || no_scene "the jobs wait for something else"
bug "the jobs are closed"
