#!/bin/bash
# docs/promises.md, P12: a job "that was refused never runs", and exit 3 says that nothing was changed. The standbys are cut
# off, so a submission is stored but not confirmed, and the command tries again. Meanwhile its token reaches its end.
# It exits 1 if the command says that it was refused, and the job ran.
. "$(dirname "$0")/lib.sh"

up --cells 2 --nodes 3 --batch 1 --node-flag=--no-cgroups
addr=$(cellstone dev list --json | jq -r '.nodes[0].addr')
for i in $(seq 20); do
	[ "$(cellstone job run --name "job-$i" --json --wait -- true 2>/dev/null >/dev/null; cellstone job status "job-$i" --json | jq -r .home)" = east-1 ] && break
done
touch "$work/ran" && chmod 666 "$work/ran"
token=$(cellstone token create nightly --role jobs --ttl 8s --json | jq -r .token) || exit 2
must dev cut east-1 --from west-1
cellstone job run --name "job-$i" --addr "$addr" --token "$token" --timeout 30s -- sh -c "echo charged >>$work/ran"
code=$?
echo "job run exited $code, and the job wrote: $(cat "$work/ran")"
[ -s "$work/ran" ] || no_scene "the job did not run"
[ $code = 0 ] || [ $code = 4 ]
