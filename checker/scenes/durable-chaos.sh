# Shoppers of a durable inventory, with customers' keys, under the faults of chaos.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}"
durable_shop 20s
NO_BACKUP=1 chaos reopens
serving carts all 8
