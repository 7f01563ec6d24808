# Loses a cell behind a saturated link, while its own clients go on. Then salvages what was dropped, and fails back.
up --nodes 3 --batch 2 "${lean[@]}"
record -rate 1200 -size 256 -jobs
backup
cs dev kill --machine west-1-b1 west-1-n1; serving write all 16
cs dev restart west-1-b1 west-1-n1; sleep 4
cells_may_stop
cs dev link east-1 west-1 --delay 40ms --rate 400kbit
cs dev link east-1 north-1 --delay 40ms --rate 400kbit; serving write all 20
cs dev cut east-1; sleep 1
must cell failover east-1 --max-loss 5m --json; serving write all 15
must cell failover east-1 --max-loss 1s --json # A repeat promotes nothing, and gives the same figures.
cs dev heal; sleep 8
must cell salvage east-1 --json
must cell failback east-1 --timeout 2m; sleep 10
