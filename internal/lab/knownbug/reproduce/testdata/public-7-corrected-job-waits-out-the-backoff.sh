#!/bin/bash
# A service that keeps crashing is stopped, and a corrected one takes its name. Its task waits for the old one's backoff.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 1
must job run --name web --service -- false
task() { cellstone job status web --json | jq -e ".tasks[0] | $1"; }
within 120 task '.reason | capture("run again in (?<s>[0-9.]+)s").s | tonumber > 27' || no_scene "the backoff did not grow"
must job stop web
must job run --name web --service -- sleep 600
within 20 task '.state == "running"' && gone "the corrected job started"
bug "after 20 s beside an idle node, the corrected job has not started: $(task .reason)"
