#!/bin/bash
# In a fleet of two, a restored home is adopted while its standby is down. The directory is then restored, the home is cut off, and
# the operator fails it over. Both cells sell the last unit.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 0
key=$(key_at east-1) || no_scene "no key is at home in east-1"
token=$(cellstone endpoints --json | jq -r .token)
at() { local cell=$1; shift; cellstone "$@" --cell "$cell" --token "$token" --timeout 4s --addr "$(cellstone dev list --json | jq -r --arg c "$cell" '[.nodes[] | select(.cell == $c).addr] | join(",")')"; }
insist put "$key" 1 --wait-remote
must dev save-disk east-1
insist put "$key" 1 --wait-remote
must dev restore-disk east-1
went_back() { cellstone status --json | jq -e '[.problems[].code] | index("went_back")'; }
within 60 went_back || no_scene "status does not report went_back"
sleep 10
must dev kill west-1
must dev save-disk directory
sleep 5
insist cell adopt east-1
within 30 at east-1 get "$key" || gone "the adopted home does not open while no second cell has stored the adoption"
must dev cut east-1
must dev restore-disk directory
must dev restart west-1
sleep 10
west=$(cellstone dev list --json | jq -r '[.nodes[] | select(.cell == "west-1").addr] | join(",")')
within 90 cellstone cell failover east-1 --max-loss 1h --accept-unknown-loss --partial --addr "$west" --token "$token" || no_scene "no failover: $(tail -3 "$work/out")"
within 30 at west-1 add "$key" --by=-1 --min 0 --request-id buyer-in-the-west --json || no_scene "the promoted standby does not serve: $(tail -3 "$work/out")"
jq -c . "$work/out"
at east-1 add "$key" --by=-1 --min 0 --request-id buyer-in-the-east --json >"$work/out" 2>&1 || gone "the old home refuses after the failover"
jq -c . "$work/out"
bug "the old home sold the last unit after the new home had sold it"
