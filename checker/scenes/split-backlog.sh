# A cell is added while a range has 40 MiB waiting for its standby, so balancing splits its span. The link recovers, and the home restarts.
# BACKLOG=20 leaves the trigger out.
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--ranges-per-node=3
record -rate 400 -large 0 -settle 20s
span=$(spans_where '.home == "east-1"')
cs dev link east-1 west-1 --rate 2mbit
claim recovers "the home takes a backlog" tool bulk put -keys "${BACKLOG:-44}" -middle "${span%%,*}"
cs dev add-cell
moved() { [ "$(spans_where '.home == "east-1"')" != "$span" ]; }
within 30 moved; serving write all 7 # It may wait for the backlog instead.
cs dev heal
claim recovers "the backlog drains once the link has recovered" within 40 serves -wait
cs dev restart east-1
claim unaided "every key serves after the home's restart" within 30 serves
SETTLE=45
