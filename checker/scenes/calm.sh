# No fault but pauses of 4 s, with TLS. Certificates are renewed, a token is revoked, and every node is restarted as the documents say.
TLS=1 up --cells 2 --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}" --node-flag=--cert-lifetime=2m
record -jobs
serving write,gateways,streams all 15
healthy() { [ "$(ask '.settled and (.cells | all(.can_lose == 1))' status)" = true ]; }
claim reports "status is settled, and each cell of three can lose one node" eventually healthy

reader=$(ask .token token create reader --role read:default)
exits() { "$CELLSTONE" --addr "$2" --token "$reader" "${@:3}"; [ $? = "$1" ]; }
everywhere() { for addr in $(addrs east-1 west-1 | tr , ' '); do exits "$1" "$addr" "${@:2}" || return; done; }
claim tokens "a reader's token reads at every node" eventually everywhere 1 get missing
claim tokens "a reader's token writes at no node" everywhere 3 put forged 1
claim tokens "a reader's token fails no cell over" everywhere 3 cell failover east-1 --max-loss 1h
must token revoke reader
claim tokens "a revoked token is refused at every node" everywhere 3 get missing --timeout 2s

serving undisturbed all 22 &
watching=$!
for node in east-1-b1 "$(controller east-1)" "$(controller west-1)"; do
	stall "$node"; sleep 3
done
wait $watching; heal
for node in east-1-n1 east-1-n2 east-1-n3 east-1-b1; do
	must node wait $node --timeout 2m
	cs dev stop $node; cs dev restart $node; serving write all 7
done
claim tokens "a revoked token is still refused after restarts" everywhere 3 get missing --timeout 2s
