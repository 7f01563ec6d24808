# A batch machine comes back with an empty disk while schedulers change; its disk is moved to another machine; its disk hangs.
real_disks east-1-b3
up --cells 1 --nodes 5 --domains 5 --batch 3 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
cs dev wipe east-1-b1
for _ in 1 2; do sleep 10; cs dev kill "$(controller east-1)"; done
sleep 17; heal

cs dev pause east-1-b2
mark fault: the disk of east-1-b2 is moved
cp -a "$(of east-1-b2 data_dir)" "$work/moved-disk"
start_twin east-1-b2 "$work/moved-disk" "127.0.0.2:$(of east-1-b2 addr | cut -d: -f2)"; sleep 16
adopt_twin east-1-b2 "$work/moved-disk"; heal

freeze east-1-b3
kill -KILL $(ask '[.tasks[] | select(.node == "east-1-b3").pid][0] // empty' job status "$(service)"); sleep 35
