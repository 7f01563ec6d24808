# Random faults, several at once, around failovers, drains and backups. Ranges split and backlogs overflow all the while.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}" --node-flag=--backlog-size=2MiB
record -rate 600 -size 256 -large 5s -jobs
chaos
