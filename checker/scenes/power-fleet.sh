# Power cuts on real ext4: of a cell in a fleet, of a region, of the whole fleet, and of the fleet again while it recovers. Nobody gives a command.
everything=({east,west,north}-1-n{1,2,3} directory-{east,west,north}{,-2,-3})
real_disks "${everything[@]}"
up --nodes 3 --batch 1 "${lean[@]}" "${quick[@]}"
record -rate 300 -large 0 -jobs
cells_may_stop
dark() { nap 3; power_cut "$@"; cs dev restart "$@"; }
back() { claim unaided "every key serves within 40 s of the power's return" within 40 serves -wait; serving write,streams all 7; }
dark east-1-n{1,2,3}; back
dark west-1-n{1,2,3} directory-west{,-2,-3}; back
dark "${everything[@]}"; back
dark "${everything[@]}"; dark "${everything[@]}"; back
