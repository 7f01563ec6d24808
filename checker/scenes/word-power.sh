# Under a standing word, a cell loses power and one of its nodes does not return. Then the whole fleet does, with a node of every cell.
# Then a node crashes beside a dead one, with a wrong clock elsewhere. Nobody gives a command.
everything=({east,west}-1-n{1,2,3} directory-{east,west,north}{,-2,-3})
real_disks "${everything[@]}"
up --cells 2 --nodes 3 --batch 0 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0
must cell policy --not-restored --for 1h
but() { printf '%s\n' "${everything[@]}" | grep -E "$1" | grep -vxE "$2"; }
back() { claim unaided "every key serves within 30 s, under a standing word" within "${1:-30}" serves || tell_status; serving write all 7; heal; }
cells_may_stop; pick east-1-n{1,2,3}
nap 3; power_cut east-1-n{1,2,3}; cs dev restart $(but ^east $picked); back
cells_may_stop; pick 1 2 3
nap 3; power_cut "${everything[@]}"; cs dev restart $(but . ".*-n$picked|directory-west-2"); back 45
cells_may_stop; shuffle west-1-n{1,2,3}; read -r dead crashed _ <<<"$shuffled"
cs dev clock east-1-n1 24h; power_cut $dead; sleep 3; power_cut $crashed; cs dev restart $crashed; back
