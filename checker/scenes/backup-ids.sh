# Backups are made while writes with own request ids go on, ranges split and leaders die, and again after a drain.
# Each such write is then repeated in the restored fleets.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${busy[@]}"
record -rate 400 -size 512 -large 0 -repeat-own-ids
sleep 8
backup --rate 200KiB; sleep 2; nap 2
cs dev restart "$(controller east-1)"
claim recovers "a backup goes on when a node dies" wait "${backing[@]}"; backing=()
heal
must cell drain east-1 --timeout 2m
backup --rate 1MiB
claim recovers "a backup succeeds after a drain" wait "${backing[@]}"; backing=()
must cell failback east-1 --timeout 2m
