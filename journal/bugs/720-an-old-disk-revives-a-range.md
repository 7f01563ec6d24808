# One old disk revived a range with its former members

- Bug: records-K1, rejoin-5
- Status: fixed
- What happened: After a range had moved, an old disk, a laggard and a wiped former member elected a leader behind a cut, gave stale reads and lost writes.
- Test: `TestStoryAnOldDiskDoesNotReviveARangeWithItsFormerMembers` in `internal/lab/sim`
- Found by a random generator: no, but `TestReunionSeeds` finds it now

## How it showed

A range moves from {a, b, c} to {a, d, e} while c is cut off. Later b is wiped, when it holds nothing. Then a returns with a disk from before the move, on the
same side of a cut as b and c. The three served the old state. No range ever had more than one bad disk. An independent review showed this with real processes, and found
more schedules: b gets its map from the laggard; the range has split off; the range has five replicas.

## The cause

A restarted replica was content once every voter *on its own disk* had answered. The answer of b, that it had no replica, counted as agreement. The map on b showed the
move, and nobody looked. Elsewhere, nodes created and erased replicas by any map, however old.

## The fix

**Any map is a reason to wait, and only a confirmed map is a reason to act.** A map is confirmed when the controller, after a read from a majority of the metadata range,
has shown this process that its own has the same version and digest (`membership/confirm.go`). A replica that f+1 sound peers answer rejoins as before. With fewer, every
voter must answer, as before, and four things are added.

1. Every answer says what the node's map shows. If that is a later generation, its voters must answer too.
2. A restarted node's answer counts only once its map is confirmed. See [721](721-old-disks-of-a-voter-and-a-former-voter.md).
3. A leader leaves a joint configuration only once a confirmed map shows it. So no voter is let go before the map names its successor.
4. A snapshot on a new disk counts as a blank until that replica has rejoined. See [723](723-two-empty-disks-lose-a-write.md).

Why this is safe: take the voter that started last among those that are not sound. Its map was confirmed after every disk among the answers went bad. By 3, it names
voters that the range had at that moment, and by 1 they have all answered. At most f of them are bad, so one has each commit, or shows a later generation.

A node that cannot reach the controller has a peer forward the question. Otherwise one cut link would keep its map unconfirmed for good.

An earlier attempt only had a node with no replica answer from its map. It failed when that map came from the laggard.

## The tests

The stories are in `formermembers_test.go` and `revival_test.go`. `TestReunionSeeds` strands nodes while ranges move and split, damages the disks of present and former members,
and cuts off the voters of past generations. `TestModel` in `internal/replication/rejoin` searches every state of a small model, with the real `Inquiry` deciding, and shows
a lost entry when a part of the rule is taken out. `TestAMapIsConfirmedThroughAPeerIfTheLinkToTheControllerIsCut` covers the forwarding.

## The cost

Each start reads the metadata range once. Each move waits for one more round of reports, and stays in its joint configuration while the metadata range is down.
Answers between replicas and the controller's replies have new fields, in version 8 of the protocol.

## Review

An independent review reran the first scripts with real processes, and none showed its bug. It found nothing in this rule to break. The stories that the rule affects are in [721](721-old-disks-of-a-voter-and-a-former-voter.md).
