# A home's report from before a trust freed its standby

- Bug: review-2480
- Status: fixed
- What happened: In the simulation, one range of a home went back just as its standby was being replaced. The directory went by the home's report from before that, and freed the standby with the only copy of a write that had waited for it.
- Test: `TestStoryAStandbyIsNotReplacedByAReportFromBeforeItsHomeWentBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [2362](2362-an-old-home-that-never-pulled-was-freed.md) repeated its story in a cell of nine nodes, with `node trust` in place of a restore. The incoming copy had not yet pulled when the range went back.
The write was lost in the fifth seed. With the home's next reports lost too, it was lost in the first.

## The cause

A cell that is restored as a whole has a new span manager, whose first report is of the restored ranges. After a trust, the old one lives on, and reports figures that may be 5 s old.
A small span is backfilled from the trusted replica in about a second, so the directory could learn that the incoming copy was ready before it learned of the loss.

The standby was then kept with a provisional figure from the lost history. The range rightly gave no final one ([2221](2221-a-final-figure-from-another-history.md)), so the provisional one stood.
That is safe only if the successor has followed the history that the figure describes, and nothing made sure of it.

## The fix

A range says whether its incoming copy has yet to acknowledge anything, and the home reports that with the figures (`fleet.SpanReport.AwaitsIncoming`). The directory replaces no standby by such figures.
If the range goes back to before the copy began to follow it, the copy is now ahead of it, and the next pull breaks that stream.

A range at rest may never see an acknowledgment advance, so it also counts a pull that names its present leader.

To wait for a report that arrives after the copy is ready was rejected, since [reports can be late](1741-a-late-report-freed-a-standby.md).

## The tests

The story fails without the fix.

Four stories share a scene in which a silent standby begins to copy again after its home's last report (`backfillBesideSilentStandby`). The home now reports once more before the replacement, and found that standby sound, so three of them failed to set their scene.
The scene now keeps the standby out of reach until after that report, and checks that it then copies the write. Their checks are unchanged, and the fourth gained one that its scene is set.
The three that test the final figure all fail if the directory ignores that figure.

## The cost

- The span manager asks a span's ranges again while it awaits the incoming copy, first after 0.1 s and then at growing intervals of up to 5 s. A replacement can wait that long, and for the copy's next pull. In one simulated drain, each took about half a second longer. Real processes were not measured.
- A report and a range's answer each have one more optional field, within version 10 of the protocol.

## Review

An independent review confirmed that the story fails without the fix, and looked for a replacement that never ends. In the simulation, at two seeds each, a standby was drained from a span at rest, after a split, over a link of 0.4 s, and while the home's leader was restarted every 4 s. One was also failed over.
Every replacement ended, within 2.4 s but for one that took 12 s under the restarts. These stories were not kept. Sixty new seeds each of `TestGoingBackSeeds` and `TestRecoverySeeds` passed with this fix and that of 2420.

It only read the change to `backfillBesideSilentStandby`, which loosens no check, and did not try a saturated link.
