# A final figure from another history freed an old standby

- Bug: review-2221
- Status: fixed
- What happened: In the simulation, a home was restored with its clocks set back, its silent standby was replaced, the home was failed over, and the restore was undone. A write that the old standby had was then at no home and in no salvage.
- Test: `TestStoryAReplacedStandbyIsKeptThoughTheReturningDisksHadAnsweredItsSuccessor` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) named the case. The story was written during the last fix of [1901](1901-a-standby-missed-a-restore-that-was-undone.md), and lost the write in each of four seeds.

## The cause

The home's final figure counted if the home had sent the standby's successor as much as that had copied. The returning disks had sent that much, but their answers had never arrived. The successor had copied the restored disks.

## The fix

While a range has two followers, each leader that gives a provisional figure first stores its own name in the range, and the name goes into the retired copy's record with the figure. The role that drops the standby brings the name back.
A range that lacks it is from another history, and gives no final figure. So the provisional one stands. The story fails without this.

The two histories can still part after the provisional figure. But the successor is a follower by then, so a write that waits has reached it too, and a pull shows the loss.
A write that did not wait can be lost with the restore, as it can just after any standby has been replaced by one that is a little behind it.

## The cost

None of this was measured.

- While a span has an incoming copy beside its standby, each leader of its ranges makes one more entry, and each entry is about 5 bytes longer for each such leader, up to 8. The bound on an entry's header is now 960 bytes.
- A range that has 8 more leaders before it hears of the replacement gives no final figure. If the standby had gone on copying, it is then kept for a salvage with nothing lost, and that list says `uncertain`.

## Review

An independent review found that the successor need not have copied anything when the provisional figure is taken, so the argument above had a gap. [2480](2480-a-report-from-before-a-trust-freed-a-standby.md) closes it.

It judged the write that did not wait by reading, and wrote no story for it. The home had that write when it dropped the standby, and goes back afterwards, when its standby is a copy that never had it.
docs/concepts/cells.md says that a replacement may be a second behind, so the review took its promise to be about the standby that a home has when it goes back. Read as being about any former standby, that promise is not kept.
To keep it, every replaced standby would have to stay until its successor had passed its last entry.

A later review wrote the story, and held the promise to be broken. That is [2660](2660-a-standby-was-freed-before-its-successor-had-caught-up.md), which is fixed in that way.
