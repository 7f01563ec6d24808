# A table with its own spans and a shared one are dropped and created again, under clients that outlive them, beside a table that stays.
# Meanwhile a cell is cut off, a cell restarts, or the directory does.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
create() { cs table create $1 --spans $2 --feed 1h --timeout 30s; }
must table create stays --spans shared --feed 1h
for kind in own shared; do must table create $kind --spans $kind --feed 1h; done
heal
record -rate 100 -large 0 -probe own -probe shared -probe stays
# A write with the id of one in the dropped table may be refused. If it is acknowledged, it must be there.
reuse_id() { ! cs put --table $1 reused 1 --request-id reused-$1 || cs get --table $1 reused; }
cursor_ends() { ! cs changes --table $1 --after "${cursors[$1]}" --json; }
declare -A cursors

shuffle none cut cell directory
for fault in $shuffled; do
	for table in own shared; do
		claim table-kept "a write to $table with an earlier table's request id is applied" reuse_id $table
		cursors[$table]=$(ask .cursor changes --table $table)
	done
	cells_may_stop; refusals=0
	case $fault in
	cut) cs dev cut west-1 ;;
	cell) (nap 1; cs dev restart west-1) & ;;
	directory) (nap 1; cs dev restart directory) & ;;
	esac
	for table in own shared; do
		while cs table drop $table --yes --timeout 8s; [ $? = 3 ] && ((++refusals < 20)); do sleep 1; done
		nap 1; create $table $table
	done
	[[ $fault = none || $fault = cut ]] || wait $!
	sleep 2; heal
	for table in own shared; do
		claim recovers "$table can be created again" within 60 create $table $table
		claim table-gone "a cursor of the dropped $table does not follow the next one" cursor_ends $table
	done
	sleep 4
done
