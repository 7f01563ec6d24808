# One cell's part of a per-cell table, whose writes all wait for the standby, is failed over and back. Then a cell is added.
up --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
must table create profiles --per-cell --wait-remote; heal
record -table profiles@east-1 -waits -keeper -rate 150 -large 0
standby=$(ask '[.spans[] | select(.table == "profiles@east-1").standby][0]' spans)
serving write all 7
cs dev link east-1 "$standby" --delay 100ms --rate 1mbit; sleep 3; nap 3
cells_may_stop
pick 'cut east-1' 'kill --machine east-1'; cs dev $picked
claim recovers "the failover succeeds" fail_over east-1
TABLE=profiles@west-1 claim recovers "another cell's part serves" within 40 serves
TABLE=profiles@east-1 claim recovers "the part serves in its new home" within 40 serves; serving write all 7
heal
salvage_all east-1
must cell failback east-1 --timeout 2m
at_home() { [ "$(ask '[.spans[] | select(.table == "profiles@east-1").home] | unique | join(",")' spans)" = east-1 ]; }
claim reports "the part is at home in its own cell again" within 30 at_home
cs dev add-cell; heal
added=$(ask '[.cells[].name] - ["east-1", "west-1", "north-1"] | .[0]' status)
TABLE=profiles@$added claim recovers "a new cell gets its part" within 40 serves
claim reports "balancing leaves the part in its cell" at_home; serving write all 7
