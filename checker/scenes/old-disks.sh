# Two nodes acknowledge while the third lags. One of the two comes back with an old or an empty disk, and the other is away.
up --cells 1 --nodes 3 --batch 0 "${busy[@]}"
record -size 256
for loss in restore-disk wipe restore-disk; do
	shuffle east-1-n{1,2,3}; read -r a b c <<<"$shuffled"
	cs dev save-disk $a; sleep 4
	cs dev cut $c; sleep 3
	cs dev kill $a; cs dev pause $b; cs dev $loss $a
	cs dev heal; poll; cs dev restart $a; sleep 8
	heal && must node wait $a --timeout 2m || break # A second bad disk would be beyond the assumptions.
	serving write all 7
done
