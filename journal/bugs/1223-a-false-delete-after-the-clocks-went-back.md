# A salvage listed a delete that nobody made, after a home's clocks went back with its disks

- Bug: review-1223
- Status: fixed
- What happened: a key that a restored home had just written was listed as deleted by the salvage of its standby.
- Test: `TestStoryASalvageListsNoDeleteForAKeyWrittenAfterTheClocksWentBackToo` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[888](888-deletes-that-a-restored-home-lost.md) predicted it, and an independent review showed it in the simulation. A home was restored with all its wall clocks 30 s behind, while it could not
reach its standby. It took a write, and restarted once more before the link returned.

## The cause

A key that the standby lacks was listed as deleted if its version was no later than two bounds. One is the clock with which the home's present leader began, and the second restart moves that past
the new write. The other is how far the standby had copied, and clocks that went back put the new write before that too.

## The fix

A range that goes back always gets a new leader, so the two histories part at the first leader that the standby has never seen. The version of a leader's first write serves as its name. A home's range
stores those versions until its followers have copied them, and gives them with each answer to a pull. The receiver stores those that it was given while nothing was lost.
When it finds a loss, no key is listed from the first version that it has not seen.

If the standby is replaced before it can reach its home, the home's list goes into the retired copy's record, and the standby's cell checks it against the receiver's.

## An option that fails

The home could go by its first leader that the standby has not compared, with no memory at the standby. But if the disks were copied after an election during an outage of the link, that leaves out real deletes.
With the receiver's memory switched off, all three cases of `TestStoryASalvageTellsALeaderThatTheStandbySawFromOneThatItDidNot` fail in that way.

## The tests

With the new bound switched off, the story in the header lists the false delete. So does `TestStoryASalvageTellsALeaderThatTheStandbySawFromOneThatItDidNot`, whether the link returns, the standby is drained, or it is silent.
`TestStoryASalvageListsNoFalseDeleteAfterAHomeWentBackToHavingNoStandby` failed with a first version of the fix, in which only a home with a follower kept the list.

## The cost

None of this was measured.

- The formats of a range's state, a stream's head and a remnant have new fields, and a receiver has one more request.
- A home's entries are about 8 bytes longer for each leader in the list, which is empty once the standby has caught up. A home with no standby keeps up to 8 leaders there. A stream's head grows by up to about 2 KB.
- The salvage of a standby that was drained before it could reach its home may have to wait for the check.
- Both lists are bounded, and beyond the bounds a salvage leaves a delete out rather than risk a false one. That concerns only disks that were copied before the standby had a leader's first write, as during an outage of
  the link. Deletes of keys that were written from that leader on are left out if it was the eighth such leader, or if the stream has seen 128 leaders since.

## What is left

This comes from reading, and no test has shown it. If a standby is replaced before it is compared, or more than 16 ranges of one copy have a loss, the ranges share one bound. A range that makes its first write only after
that bound was taken could still give it an earlier version, if the cell's wall clocks are then behind the clock with which another range's leader began.

## Review

The fix was first taken out again, because it led a seed of another story into [1300](1300-a-lease-ran-out-as-a-link-became-narrow.md). It came back once that was fixed, and the seed is unchanged.

An independent review wrote `TestStoryASalvageListsJustTheLostDeletesWhateverFollowsARestore`. It sets a restored home's clocks back by up to ten minutes, and then writes, splits, and restarts either cell at random, until the link returns
or the standby is drained. The salvage must list the one lost delete, and no other. That held in 90 seeds. With the new bound switched off, it failed in 5 of the first 8.

The review restored three lines that the change had dropped from `docs/reference/formats.md`. It found one more cost. A standby that joined after a leader's first write had been copied is never told of that leader.
So if the disks were copied before that write reached the earlier standby, the salvage leaves out deletes of keys that were written from that leader on, even if no clock went back.
A story then showed that. It is [1420](1420-a-salvage-leaves-out-a-delete-after-a-new-standby.md).
Since its fix, the keys that either bound leaves in doubt are listed apart, and no longer left out.
