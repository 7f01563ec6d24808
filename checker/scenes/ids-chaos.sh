# Very many own ids are sent and repeated through the faults of chaos: failovers, drains, backfills and a backup.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}" "${cramped[@]}" --node-flag=--backlog-size=2MiB
record -rate 100 -large 0
mass ids -drops -rate 3000
sleep 20
chaos
