#!/bin/bash
# A rack under maintenance turns out to be lost, and its node is drained and removed. Another rack must then be able
# to go under maintenance.
#
# It exits with 1 if none can, with 0 if one can, and with 2 if it could not set the scene.
. "$(dirname "$0")/lib.sh"

up --batch 0 --node-flag=--memory=256MiB --cells 1 --nodes 4 --domains 4
node=$(cellstone status --json | jq -r '.nodes[] | select(.domain == "rack-4").name')
must maintenance start rack-4 --for 48h
must dev kill "$node"
must node drain "$node" --timeout 2m
must node remove "$node"
cellstone maintenance end rack-4 2>&1 | head -1
cellstone maintenance start rack-2 --for 1h || exit 1
