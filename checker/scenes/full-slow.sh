# The disks are slow while they fill, so the nodes' first try to free space takes long. Later deletes must still make room soon.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}" --node-flag=--memory=512MiB --node-flag=--log-size=128MiB --node-flag=--min-free-space=128MiB
record -rate 100 -large 0
keys=$(tool bulk put -keys 8000 -size 16384)
cs dev disk east-1 --free 125MiB --sync-delay 1500ms; sleep 45
cs dev disk east-1 --free 125MiB
claim reports "status says that writes are refused" within 15 problem writes_refused
claim recovers "a full cell takes deletes" tool bulk delete -keys "$keys" -size 1
claim recovers "it takes writes within 60 s of the deletes" within 60 serves
