# One node of three dies, and a survivor's syncs are slow. The two must elect leaders.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}"
record -rate 400 -large 0
all=$(bounds)
cs dev slow east-1-n2 --sync-delay 600ms; serving write all 8
cs dev kill east-1-n1; sleep 15; serving ranges "all:$all" 15
