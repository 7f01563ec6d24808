# A table is created while a rack is dark, and another just after a node froze. The older table's streams must go on.
up --cells 2 --nodes 6 --batch 0 "${lean[@]}" "${quick[@]}"
record -large 0
cs dev kill west-1/rack-1; sleep 5; serving write,streams all 8
cs table create promotions; sleep 3; serving write,streams all 14 # A refusal would be fine.
heal
cs dev pause west-1-n6
cs table create prices; sleep 3; serving write,streams all 14
