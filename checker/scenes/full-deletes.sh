# Plain writes fill the disks. The user deletes all those keys, and the cell must then take writes by itself.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}" --node-flag=--memory=512MiB --node-flag=--log-size=128MiB --node-flag=--min-free-space=128MiB
record -rate 300 -large 0
cs dev disk east-1 --capacity 640MiB
keys=$(tool bulk put -keys 60000 -size 16384)
claim reports "status says that writes are refused" within 15 problem writes_refused
serving read all 8
claim recovers "a full cell takes deletes" tool bulk delete -keys "$keys" -size 1
claim recovers "it takes writes within 90 s of the deletes" within 90 serves
tell_status; du -sm "$CELLSTONE_DIR"/data/*/store
cs dev restart "$(controller east-1)"; sleep 5; serving read all 8
