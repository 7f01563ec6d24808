#!/bin/bash
# docs/limits.md, first line: "Whatever a node admits can be committed, streamed to a standby, backed up and restored."
# A few legal values of 1 MiB are stored in two cells. The link between those is then capped, and a backup is made.
# It exits 1 if the backup fails, though the link could carry all the data in a fraction of the time that it took.
# The arguments are the link's rate (2mbit, which docs/backup.md calls enough), and the number of values in the far cell (8).
. "$(dirname "$0")/lib.sh"

rate=${1:-2mbit} wanted=${2:-8}
up --cells 2 --nodes 3 --batch 0
far=0
for i in $(seq 200); do
	[ "$(cellstone put "key-$i" v --json 2>/dev/null | jq -r .cell)" = west-1 ] || continue
	head -c 1048576 /dev/urandom | cellstone put "key-$i" --value-file - --wait-remote >/dev/null 2>&1 || exit 2
	((++far < wanted)) || break
done
must dev link east-1 west-1 --rate "$rate"
near=$(addr_of east-1-n1)
token=$(admin_token)

began=$SECONDS
timeout 200 cellstone backup create "$work/backup" --addr "$near" --token "$token" 2>"$work/errors"
code=$?
echo "the backup of $far MiB over $rate exited $code after $((SECONDS - began)) s"
[ $code = 0 ] || { grep -A1 '^error' "$work/errors"; cellstone status | head -1; exit 1; }
cellstone backup verify "$work/backup" 2>/dev/null
