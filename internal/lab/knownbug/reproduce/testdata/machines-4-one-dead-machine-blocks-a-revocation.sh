#!/bin/bash
# S3: `token revoke` needs no quorum. With one batch machine dead, an admin revokes the token of a second admin.
# It exits 1 if that token still works afterwards.
# Usage: SCRIPT [control]. The control kills no machine.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 1 --tls
leaked=$(cellstone token create contractor --role admin) || no_scene "no token"
batch=$(cellstone status --json | jq -r '.nodes[] | select(.pool == "batch").name')
must put k v --token "$leaked"
[ "${1:-}" = control ] || must dev kill "$batch"
cellstone token revoke contractor
echo "The revocation exited with $?."
must put k v
if cellstone put k stolen --token "$leaked"; then
	bug "the token still works"
fi
