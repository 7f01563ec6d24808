# The proof that frees a replaced standby

## The problem

A standby that is replaced may have writes that no other follower has. No copy may be erased without proof that another has its writes, and yet an ordinary drain must free it with no operator.

The directory used to decide from reports. It took a provisional figure from the home, guessed whether the home could have gone back since, and later took a final figure. Each late or stale report needed a guard of its own:
[1741](bugs/1741-a-late-report-freed-a-standby.md), [2221](bugs/2221-a-final-figure-from-another-history.md), [2480](bugs/2480-a-report-from-before-a-trust-freed-a-standby.md), [2901](bugs/2901-two-more-copies-that-were-freed-too-soon.md) and [2903](bugs/2903-a-failover-erased-a-final-figure.md). [2902](bugs/2902-a-failed-over-home-vouches-for-a-replaced-standby.md) was still open.

## The decision

A warm range has every write that its standby has; see [3070](3070-a-home-that-is-behind-stays-closed.md). So the directory needs no figure before the replacement, and keeps every table's old standby.
The range stores whether it was warm, or had been compared, when it dropped the standby. Once the successor has acknowledged all that the old one was sent, those two facts are the proof. Both are in one log, so they are of one history, and a report of them is true however late it comes.

If the successor is promoted first, there will be no proof, and the copy stays until it is forgotten. That fixes 2902. If it is replaced first, the next standby's acknowledgment covers both.

These went: the provisional figure and the six fields that reported it, the names of the leaders that gave it (`eval/reporters.go`), the directory's comparison by watermarks and by uptimes, and the rule by which an incoming copy freed an old standby.

## What could not go

The plan was to delete the standby's own check too: `fleet/history.go`, `stream/replaced.go` and `stream/seenwrites.go`, which are about 300 lines.

| Option | A home that is cold when it drops its standby | Cost |
| --- | --- | --- |
| Free the copy | It may have gone back, so a write that reached two cells is lost. | Wrong. |
| Keep it until it is forgotten | It is safe. | Every power cut during a replacement, and every unasked adoption, leaves a copy to salvage. Its list has writes that were kept, which `TestFleetSeeds` rejects where no disk went back. Deletes beyond the last acknowledgment become only possible ones. |
| Let the standby check itself (chosen) | It is freed if its last entry is among those that the home had sent. | The 300 lines. |

The second option was argued, and not built. It would not have saved much either. `seenwrites.go` and the tails also serve a standby that is reachable, where they keep false deletes out of a salvage after a restore is undone.

## An adopted home

An adoption leaves the span with no standby, so the old one is the only second copy. We first meant to check it as soon as its cell answered. But a power cut, an adoption, a check and then a single restore would lose writes that had reached two cells.
So the home gives its figure only once a new standby has been backfilled from it, and has been compared with the same disks. `TestStoryAnAdoptedHomeIsRestoredBeforeItHasAnotherStandby` covers that.

## Stored data

A range's old figure and names are read past. A copy that awaited its figure at the upgrade therefore gets none, and is kept for a salvage that begins at its last acknowledgment. One that awaited only its own check still gets it.
