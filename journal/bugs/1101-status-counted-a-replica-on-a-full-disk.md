# Status counted a replica that was behind on a full disk

- Bug: suspects-8
- Status: fixed
- What happened: Status said that the cell could lose one more node while a replica was far behind on a full disk, and still said "serving" after that loss had stopped ranges.
- Test: `TestAReplicaThatIsBehindOnAFullDiskIsNoSpare` in `internal/control/controller`
- Found by a random generator: no

## How it showed

An independent review filled one disk of three, wrote until its replicas were behind the start of the log, read `can_lose` 1, and killed another node. Only 10 of 24 keys could be read.

## The cause

A replica counted if its node was live and held it. Nothing asked whether it could catch up.

## The fix

A replica is *stranded* if its leader reports it behind and its disk is nearly full, or has no room for a snapshot of the range. `margin` is the one place that decides which replicas count, and a stranded one is no spare there.

Whether a range that needs a stranded replica has stopped cannot be told from outside: the replica may catch up from the log, and reads go on while no entry is waiting. So the leader says in its survey when an entry has been uncommitted for three seconds. Only then does status say that the range is not serving, and it names the full disk.

## The cost

`can_lose` is one lower while a replica on a nearly full disk is behind, even if it could catch up from the log.

## Review

An independent review read the change and ran its test. A replica whose node has declined its snapshot for lack of room now counts as stranded too ([1201](1201-a-move-to-a-node-without-room-never-ended.md)).
