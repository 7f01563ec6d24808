# A lost task held up an update to smaller tasks

- Bug: patience-2, which [5381](5381-an-update-replaces-what-is-down-first.md) caused
- Found by: an independent test of that fix
- Tests, in `internal/jobs/scheduler`: `TestAnUpdateToSmallerTasksMakesRoomForLostOnes`, `TestABadUpdateGoesNoFurtherBesideALostTask`

A service filled its pool and lost a machine. An update to smaller tasks replaced nothing: the lost task used up `update.parallel` while it waited for the room that only the update could free.

## The fix

If the new version needs less than the older ones, and no more of anything, the job counts the tasks that had no room when the update reached them. Up to that many do not count against
`update.parallel`, for as long as they wait for nothing but room. A lost task that fits at its new size still goes first, and so tries the version out.

Excusing every task with no room was rejected. A task that the update has stopped can lose its room, to a drain for example, and the update would then stop one task after another.
A list of indices is not needed: a count also holds when the lost task takes the room of the stopped one.

## Cost

Such an update takes `update.parallel` tasks down beside the lost ones. A job's record has the optional field `stranded`, and a task's status has `no_room`.
A task that is lost after the update has reached it still counts, until it runs or the next update begins.
