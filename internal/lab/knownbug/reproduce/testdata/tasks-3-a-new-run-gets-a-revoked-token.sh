#!/bin/bash
# S4: the tokens of a job are revoked while a batch node has been cut off for 20 s. The cut heals, and the node is given the task.
# It exits 1 if that run, which began after the revocation had returned, is refused for good.
# With "control" the revocation comes just before the cut.
. "$(dirname "$0")/lib.sh"

up --cells 1 --nodes 3 --batch 1 --tls
must put k v
near=(--addr "$(addr_of east-1-n1)" --token "$(admin_token)")
cp "$(command -v cellstone)" "$CELLSTONE_WORK/program" && chmod 755 "$CELLSTONE_WORK/program"
for job in web1 web2 web3; do
	must job run --name $job --service --grace 0s --wait -- sh -c "while :; do $CELLSTONE_WORK/program get k 2>&1 | head -2 | tail -1; sleep 1; done"
	[ "${1:-}" != control ] || must token revoke --job $job "${near[@]}"
	must dev cut east-1-b1
	must token create "other-$job" --role look "${near[@]}" # This uses up the idle connection, whose bytes `dev heal` would deliver.
	sleep 16
	[ "${1:-}" = control ] || must token revoke --job $job "${near[@]}"
	echo "The revocation had returned by $(date -u +%T.%3N)."
	must dev heal
	sleep 14
	cellstone job logs -v $job 2>/dev/null | uniq -f1
	if cellstone job logs $job 2>/dev/null | tail -1 | grep -q revoked; then
		cellstone job status $job
		bug "the new run's token is revoked"
	fi
	must job stop $job
done
