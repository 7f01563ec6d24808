# A node's process hangs, and it is replaced at another address. The new one must be sent its replicas.
up --cells 1 --nodes 3 --batch 0 "${lean[@]}" --node-flag=--dead-after=4s --node-flag=--steady-after=1s
record -large 0
addr=127.0.0.2:$(of east-1-n2 addr | cut -d: -f2)
cs dev pause east-1-n2
mark fault: replaced east-1-n2
start_twin east-1-n2 "$work/new-disk" $addr; serving write all 8
must node wait east-1-n2 --addr $addr --timeout 40s
adopt_twin east-1-n2 "$work/new-disk"
