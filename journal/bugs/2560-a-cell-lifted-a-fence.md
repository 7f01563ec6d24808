# A cell lifted a fence without the directory's knowing

- Bug: review-2560
- Status: fixed
- What happened: In the simulation, a third cell told a fenced standby of a record that a restored directory had forgotten. The standby renewed its home's lease again, and was promoted all the same. The span had two homes until that lease ended.
- Test: `TestStoryAFenceHoldsThoughACellThatWasHeardRegainsALaterRecord` in `internal/lab/sim`, and `TestOnlyTheDirectoryLiftsAFenceWithARecordOfAnEarlierEra` in `internal/model/fleet`
- Found by a random generator: no

## How it showed

An independent review of [2420](2420-an-abandoned-failover-undid-a-move.md) wrote the story. That fix brought the bug: with it switched off, the scene had one home in each of three seeds.
The directory and a third cell are restored, and the directory hears that cell. The cell's restore is then undone. During a failover of the unheard home, neither that cell nor the standby can reach the directory.

## The cause

Since 2420, the fence of an unheard home stays in its old era, so a later record of that era replaces it. That was held to be safe because a standby believes only cells whose maps the directory has merged.
But a cell that has been given other disks since then is still listed as heard, and may know more than it told the directory.

## The fix

A cell does not merge another cell's map if that would replace a fence with a record from before the present era (`Map.losesFenceTo`). It takes that record only from the directory, which has then stored it, and promotes nothing.
The story fails without the fix in each of three seeds.

## The cost

After a restore of the directory, a cell that holds such a fence ignores the whole map of a cell that has the later record, until either has heard how the failover ended, or the directory has passed that record on. It renews no lease on the fenced span meanwhile, as before 2420. No format changes.

## A later reading

An independent review read the three callers of `Believes`, and found no fault of safety. But the new check compared every fence with every span in an ordinary failover too, which took up to 289 ms with 6,000 spans. It now skips the fences of the present era, which cannot match. That was not timed again.
