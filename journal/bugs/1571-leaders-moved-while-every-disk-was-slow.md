# Leaders moved again and again while every disk was slow

- Bug: review-1571
- Status: fixed
- What happened: While every sync took over a second, leaders handed over at the start and the end of each burst of writes, and their ranges served nothing for seconds.
- Test: `TestStoryLeadersStayThroughPausesWhileEveryDiskIsSlow` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The reproduction of suspects-4 passed in [the rerun](../1570-the-first-reproductions-were-run-again.md), but its last status said that the metadata range did not answer.
That had been put down to a short timeout, and was true. With syncs of 1.1 s and almost no load, the metadata range kept changing its leader, and status once
counted six of seven ranges as not serving. `docs/concepts/sick-nodes.md` says that such nodes go on leading.

## The cause

A wait of one second makes a node sick for 5 s, whatever its peers report. If all are sick, nobody can take over. But they do not fall sick, or recover, at the same
moment, so a leader handed over to a peer that looked well for a few more milliseconds. The transfer needed syncs, which made every node sick again.

## The fix

During the wait that makes it sick, a node notes which peers report a sync of at least a third as long. It keeps its leaderships if those are the only replicas that
look fit. It hands over as before if any other replica is fit, if the wait reaches 5 s, or if it is unfit for another reason too.

A first attempt asked for a peer's sync of at least 750 ms. The story still failed, probably because a peer's latest report can be older than that allows.

## The tests

The story fails without the fix, and passed 200 seeds with it. With real processes and five bursts of writes 14 s apart, the logs had 23 transfers before the fix.
After it they had two, both from before the disks were slowed.

## The cost

If every fit peer has had a sync of over a third of a second within the last 5 s, a leader whose disk hangs waits for three times that long, and not for one second.
That is under 3 s, since a peer with a sync of a second is not fit.

The controller is unchanged, and can still ask for a move from a node that it last saw sick. A steward whose write takes over 2 s still stops and starts again.

## Review

An independent review found that this cost broke P17, and cut the leader's wait to 1.5 s: see [1580](1580-a-hung-leader-stayed-for-over-two-seconds.md).
It also read the code for stale `wasAsSlow` flags. They count only until `hungUntil`, and are all rewritten whenever that is set. A wait for the store can overwrite
what a longer wait for the log had set, but the new limit looks at the present waits, so no flag can keep a hung leader.
