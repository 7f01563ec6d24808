# A cell with 1,500 replicas on each node crashes, and its three nodes then share one core. Their questions must not starve the metadata range.
up --cells 1 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}" --node-flag=--ranges-per-node=500
record -rate 100 -large 0
cells_may_stop
cs dev restart east-1
core=$(taskset -cp $$ | grep -o '[0-9]*$')
for pid in $(ask '.nodes[].pid' dev list); do taskset -acp $core $pid >/dev/null; done
claim unaided "every key serves within 90 s of the restart" within 90 serves
for pid in $(ask '.nodes[].pid' dev list); do taskset -acp "$(taskset -cp $$ | grep -o '[^ ]*$')" $pid >/dev/null; done
