# A table with keepers, under the faults of chaos. All of its writes wait if half the seed is odd, and otherwise only some.
up --nodes 4 --domains 4 --batch 1 "${busy[@]}"
if ((SEED / 2 % 2)); then policy=--wait-remote waits=true; else policy=--keeper waits=false; fi
must table create payments $policy; heal; needs_keepers
record -table payments -keeper -waits=$waits -rate 200 -size 256 -large 0
CAUTIOUS=1 NO_BACKUP=1 chaos
