# Backups are made while nodes die and ranges split, and while one range has no majority and a table is created.
up --cells 1 --nodes 9 --batch 0 "${lean[@]}" "${busy[@]}"
record -size 512
sleep 5
backup --rate 1MiB; nap 3
pick "kill $(controller east-1)" "kill east-1/rack-2" "restart $(controller east-1)"
cs dev $picked
claim recovers "a backup goes on when a node or a rack dies" wait "${backing[@]}"; backing=()
heal
two=$(ask '[.ranges[] | select(.table == "default")][0].replicas[:2] | join(" ")' ranges)
cs dev pause $two; sleep 4
backup; sleep 3
cs table create stock && cs put --table stock mug 9; written=$?
sleep 8; heal
has_table() { "$CELLSTONE" backup verify "$work/backup-2" --json | jq -e '.tables | tostring | test("stock")'; }
wait "${backing[@]}" && [ $written = 0 ] && [ "$(ask .cut_version backup verify "$work/backup-2")" -gt "$(($(ask .version get --table stock mug) + 2000000))" ] &&
	claim reports "a backup has a table that was written seconds before its cut" has_table
backing=()
