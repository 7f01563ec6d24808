# A replaced standby listed writes that were kept

- Bug: review-1601
- Status: fixed
- What happened: A silent standby was replaced, and its home was failed over just afterwards. A salvage of that standby then listed writes that the new home had, in a list marked `uncertain`.
- Test: `TestStoryAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 1196 of `TestFleetSeeds` failed in a full test run, with "was listed as dropped, and is there". Other fixes had changed the course of that seed.

## The cause

A standby that is replaced while it is silent is kept until it has been checked ([946](946-a-new-directory-leader-and-a-silent-standby.md)). The check compares it with how much its home had sent to it.
The directory starts with an earlier figure, and waits for the home's final one. After the failover it took the answer of the new home, which had never sent that standby anything.
So the earlier figure stood, and the standby seemed to have writes that its home had lost.

## The fix

The directory waits for the cell that the standby followed, and that cell gives the figure from its retired copy. In the same seed the old standby is now freed, and lists nothing.
`TestAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` pins that seed, so a change of timing can take it away from this case. The story sets the scene itself, and fails without the fix.

## The cost

Such a standby stays unchecked while its old home is down, and a salvage of it needs `--allow-uncertain` meanwhile. If the old home's copy is forgotten first,
the earlier figure still stands, and the list says `uncertain`. It also stood after an election at the old home, until [1892](1892-a-restart-lost-what-a-replaced-standby-was-sent.md).

## Review

An independent review confirmed that the test fails without the fix, and found that the fix could lose a write. A home is restored and so loses a write that its silent standby has.
The standby is replaced, the home is failed over, and the restore is then undone with the newer disks. Those disks say that the standby was sent the write, so the standby was freed.
The write lies before the heir's cut, so no salvage listed it.

A retired range now gives the figure only if it has also sent something to the standby's successor.
`TestStoryAReplacedStandbyIsKeptThoughItsFailedOverHomeIsRestoredAgain` fails without that. Disks from a lost history were still believed if the successor's backfill had begun in that history.
A first attempt went by the range's revision instead, and seed 9 of that story still lost the write.

If the old home is destroyed, a failback of the standby's cell is accepted, but the standby stays unchecked until `cellstone cell forget` is run for the old home.
Until then, a salvage of it without `--allow-uncertain` is refused. The refusal now names the old home and that command, which `TestStoryTheSalvageOfAnUncheckedStandbySaysWhichCellItWaitsFor` checks.

A second review showed the loss that remained, and replaced that rule: see [1740](1740-a-restore-that-was-undone-freed-an-old-standby.md). It also found that the first fix missed a home
that hears of the replacement before it hears of the failover. Retiring its ranges overwrote their figure with one for the successor, so the old standby again listed kept writes.
A range now notes a figure only for a standby that has an incoming copy beside it. The first case of the story fails without that.
