#!/bin/bash
# S3: `token revoke` "returns once every answering node has refused the token ...; it names the rest."
# west-1 is failed over with --stopped, and will return. It exits 1 if a revocation that has not reached it does not name it.
# Usage: SCRIPT [control]. The control leaves out --stopped.
. "$(dirname "$0")/lib.sh"


up --cells 2 --nodes 3 --batch 0 --tls
must token create shop --role write:default
stopped=--stopped
[ "${1:-}" != control ] || stopped=
must dev kill west-1
sleep 4
must cell failover west-1 --max-loss 2m $stopped
sleep 5
must token revoke shop
cat "$work/must.out"
grep -q west-1 "$work/must.out" || bug "the stopped cell is not named"
