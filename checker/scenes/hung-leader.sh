# A node leads everything, because one peer has a wrong clock and the other is low on space. Then its disk hangs.
up --cells 1 --nodes 3 --batch 0 "${quick[@]}"
record -large 0
cs dev clock east-1-n2 1h; cs dev disk east-1-n3 --free 450MiB; serving write all 10
cs dev disk east-1-n1 --hang; sleep 6; serving read all 14
