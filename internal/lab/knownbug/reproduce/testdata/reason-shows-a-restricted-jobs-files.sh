#!/bin/bash
# A token that lacks a job's table rights is not to see the job's command or files. A task's reason quotes them.
. "$(dirname "$0")/lib.sh"

up --tls --cells 1 --nodes 3 --batch 1 --node-flag=--no-cgroups
jobs=$(cellstone token create jobs --role jobs --json | jq -r .token)
printf 'name: private\nretries: 0\ncommand: [./run]\nfiles: [{source: "http://127.0.0.1:1/MARKER-IN-A-PATH/run", sha256: "%s"}]\n' \
	"$(printf 'a%.0s' $(seq 64))" >"$work/job.yaml"
cellstone job run "$work/job.yaml" --wait >/dev/null 2>&1
cellstone --token "$jobs" job status private --json | jq -c '{restricted, files: .spec.files, reason}' | tee "$work/seen"
cellstone job status private --json | jq -e '.reason | contains("MARKER")' >/dev/null || no_scene "the job did not fail to fetch its file"
jq -e .restricted "$work/seen" | grep -qx true || no_scene "the token was not shown a restricted job"
! grep -q MARKER "$work/seen"
