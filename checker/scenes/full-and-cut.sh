# One disk is full. Then the link between the two other nodes is cut, or one of their disks hangs. Reads must go on.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}"
record -large 0
cs dev disk east-1-n3 --full; serving write all 8
cs dev cut east-1-n1 --from east-1-n2; sleep 8; serving read all 14
heal
all=$(bounds)
cs dev disk east-1-n3 --full; sleep 5
cs dev disk east-1-n2 --hang; sleep 8; serving ranges "all:$all" 14
