# A disk is restored beside a dead node and a laggard, and only then is a standing word given. The word says nothing of the past,
# so that node must not vouch, even when it restarts.
up --cells 1 --nodes 6 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -size 256 -large 0
shuffle $(ask '[.ranges[] | select(.table == "default")][0].replicas[]' ranges); read -r a b c <<<"$shuffled"
cells_may_stop
cs dev save-disk $a; sleep 3
cs dev cut $c; sleep 4
cs dev kill $a $b; cs dev heal; cs dev restore-disk $a; cs dev restart $a; sleep 3
must cell policy --not-restored --for 1h
claim reports "the restored node has not saved the word" test ! -f "$(of $a data_dir)/standing-word.json"
cs dev restart $a; poll; sleep 14; poll; sleep 4
heal && must node wait $a --timeout 2m
