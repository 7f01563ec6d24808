# Shoppers in every cell, under the faults of chaos. Finished carts are archived after 20 s. Nobody accepts a loss, so no order may go.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}"
shop 20s
NO_BACKUP=1 chaos reopens
serving carts all 8
