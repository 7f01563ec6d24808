#!/bin/bash
# A span's home and its standby are both lost and forgotten, so the span starts again empty. The standby returns with the last copy, and
# no salvage lists it. A home that returns in the same way is kept for a salvage.
. "$(dirname "$0")/lib.sh"

up --cells 3 --nodes 3 --batch 0
key=$(key_at east-1) || no_scene "no key is at home in east-1"
standby=$(place "$key" standby)
insist put "$key" paid --wait-remote
must dev kill east-1 "$standby"
for cell in "$standby" east-1; do insist cell failover "$cell" --max-loss 1h --partial --accept-unknown-loss --others-stopped; done
sleep 10
for cell in "$standby" east-1 "$standby"; do insist cell forget "$cell" --accept-loss; done
emptied() { cellstone get "$key" --json --timeout 3s | jq -e '.found == false'; }
within 60 emptied || no_scene "the span was not given up"
must dev restart "$standby"
listed() { cellstone cell salvage "$standby" --allow-uncertain --json --timeout 10s | tee "$work/list" | jq -e --arg k "$key" 'any(.writes[]; .key == $k)'; }
within 45 listed && gone "the salvage of the returned standby lists the key"
jq -e .writes "$work/list" >/dev/null || no_scene "the salvage was refused: $(cat "$work/list")"
problems
bug "$standby returned with the last copy of a write that had waited for it, and its salvage does not list it"
