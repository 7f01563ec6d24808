# A whole home is restored from old disks on purpose. The operator waits for status to say so, adopts it, and salvages its standbys.
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
snapshot east-1; sleep 10; nap 4
put_back east-1; poll
claim reports "status says that the cell went back" within 30 problem went_back
sleep 10
claim recovers "the adoption succeeds" within 40 cs cell adopt east-1 --json --timeout 30s; serving write all 8
must cell adopt east-1 --json # A repeat changes nothing.
heal
salvage_all west-1 north-1 east-1; serving write,streams all 7
