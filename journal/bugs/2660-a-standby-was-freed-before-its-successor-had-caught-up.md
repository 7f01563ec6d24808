# A standby was freed before its successor had caught up

- Bug: review-2660
- Status: fixed
- What happened: In the simulation, a drain replaced a standby by a copy that was a little behind it, and the home then went back. A write and a delete that had not waited, and that the old standby had copied, were lost, and no salvage listed them.
- Test: `TestStoryAReplacedStandbyKeepsWhatItsSuccessorLacksIfTheHomeGoesBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The review of [2221](2221-a-final-figure-from-another-history.md) named the case, and took it to be outside the promise. But docs/concepts/cells.md says of a cell that goes back that "no write that reached a standby is dropped without being listed".
It does not say which standby, and an acknowledgment or a remote read may have shown that the write had reached this one. The second of slack that the same page allows a replacement is about lag, and excuses no loss. So the promise was broken.

The story puts the home back by a restore, by a restore and a failover, and by a trust. Each comes at once, or 8 s later. All six cases lost the write.

## The cause

The directory freed a standby as it replaced it, unless it suspected that the home had already gone back. The successor may be a second behind then, and may stall. A home that goes back to a point between the two copies has all that the successor has, so no pull shows a loss.

To wait before the replacement would not do. The old standby goes on copying until its home hears of the replacement, so under load it can always be ahead again.

## The fix

A table's replaced standby now always becomes a provisional retired copy, as one that could not be compared already did.

- The home's final figure counts only once the successor has acknowledged all that the old standby was sent. If the home goes back after that, the successor is ahead of it, and is kept in turn.
- If the leaders that dropped the standby had been compared with it, the directory then frees it at once. That needs no word from the old standby's cell, which may be dead.
- Otherwise that cell checks its copy, as before. The provisional figure is now capped by how far the successor had come, because it may describe a history that the home has lost.
- The home's leaders may have changed since the provisional figure. Keys from in between that the copy lacks are listed as `maybe_deleted`.

Nothing may wait for a successor that never catches up. So a later copy whose backfill is complete also frees the old standby, and a home that has been failed over gives its figure at once.
`TestStoryAReplacedStandbyIsFreedOnceAnotherCopyHasItsWrites` checks that the copy goes in seven cases, and that the drain ends.

A span of jobs needs none of this, because each change to a job waits for both followers. Neither does a copy that replaces a broken stream's in the same cell, since it began after that stream had stopped.

## What it does not cover

Each of these takes a further loss, or a further fault within a moment. The first two have since been fixed as [2901](2901-two-more-copies-that-were-freed-too-soon.md).
The third is open, as [2902](2902-a-failed-over-home-vouches-for-a-replaced-standby.md).

- The old standby had a gap of its own. It was freed at once.
- The successor has stalled, a third copy frees the old standby, and the home goes back just before that copy becomes the standby.
- The home is failed over, returns, and vouches for the old standby. If it is restored after that, its salvage lacks writes that the failover had stated as a possible loss.

## The cost

The path of a write or a read is unchanged. In the simulation, at four seeds each, a drain or a failback of three cells settled 0.2 to 0.6 s later, and usually within 2.5 s.
With real processes on a crowded machine, one run of `cell-drain/drain` at each commit passed. The drain took 14 s in both, and the failback 18 s against 10 s before. One run cannot tell that from noise.

- Each replacement takes one more revision of the span, or two if a leader of the home changes meanwhile. The old copy's disk space is freed that much later.
- A drain waits for the successor to catch up. So does a move of the span, and `settled` in status. If the link to the successor dies just then, they wait until it is mended, or until the successor's cell is drained or failed over.
- A salvage of the old standby's cell waits for up to 3 s, and is then refused as `not_ready`.
- If the home is lost for good in that moment, the old standby is kept until it has been salvaged. Its list says `uncertain`, and may have writes that the heir has.
- A retired copy has the optional field `compared`, and a report and a range's answer each have two more. No format's number changes.

## Review

An independent review reproduced all three cases that are not covered. It also restored the directory, to before the drain and to just after the replacement, while the old standby was kept.
The copy stayed until its successor had caught up, and listed the write if the home went back: `TestStoryAReplacedStandbyIsKeptThoughTheDirectoryIsRestored`. It used no real processes.
One of about a hundred new seeds of `TestFleetSeeds` had a false alarm that this fix had made more likely: [2903](2903-a-failover-erased-a-final-figure.md).
