# A replaced standby listed writes that were kept

- Bug: review-1601
- Status: fixed
- What happened: A silent standby was replaced, and its home was failed over just afterwards. A salvage of that standby then listed writes that the new home had, in a list marked `uncertain`.
- Test: `TestAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

Seed 1196 of `TestFleetSeeds` failed in a full test run, with "was listed as dropped, and is there". Other fixes had changed the course of that seed.

## The cause

A standby that is replaced while it is silent is kept until it has been checked ([946](946-a-new-directory-leader-and-a-silent-standby.md)). The check compares it with how much its home had sent to it.
The directory starts with an earlier figure, and waits for the home's final one. After the failover it took the answer of the new home, which had never sent that standby anything.
So the earlier figure stood, and the standby seemed to have writes that its home had lost.

## The fix

The directory waits for the cell that the standby followed, and that cell gives the figure from its retired copy. In the same seed the old standby is now freed, and lists nothing.
The test pins that seed, so a change of timing can take it away from this case. No directed story covers the case yet.

## The cost

Such a standby stays unchecked while its old home is down, and a salvage of it needs `--allow-uncertain` meanwhile. If the old home's ranges no longer know the figure,
or its copy is forgotten first, the earlier figure still stands, and the list says `uncertain`.
