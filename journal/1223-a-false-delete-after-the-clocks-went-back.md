# A salvage lists a delete that nobody made, after a home's clocks went back with its disks

- Bug: review-1223
- Status: open
- What happened: a key that a restored home had just written was listed as deleted by the salvage of its standby.
- Test: `TestStoryASalvageListsNoDeleteForAKeyWrittenAfterTheClocksWentBackToo` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[888](888-deletes-that-a-restored-home-lost.md) predicted it, and an independent review showed it in the simulation. A home was restored with all its wall clocks 30 s behind, while it could not
reach its standby. It took a write, and restarted once more before the link returned.

## The cause

A key that the standby lacks is listed as deleted if its version is no later than two bounds. One is the clock with which the home's present leader began, and the second restart moves that past
the new write. The other is how far the standby had copied, and clocks that went back put the new write before that too.

## Why it is still open

Two designs were worked through on paper.

- **The range stores the clock of the first leader that its standby has not compared.** That leaves out the new write. But if the disks were copied after an election during an outage of the link,
  it also leaves out real deletes that are listed today. The home alone cannot tell the two cases apart: in both, it has an election, a write and another election.
- **The standby says which of the home's leaders it has seen.** That does tell them apart. The range must store every leader since the last comparison, and the receiver every leader that it has seen,
  with a bound on each list. It changes the formats of a range's state and of a stream's head.

The second has since been built, with the version of a leader's first write as its name. The story passed with it, and so did new ones in which the standby is drained or silent, or the home goes back to having no standby.
With the receiver's memory switched off, which makes it the first design, real deletes were left out, as predicted.

It is commit `0274be8`, which the next commit takes out again. It changes the size of some entries and answers, and with that the course of the simulation's seeds, and `TestStoryAHomeServesBehindASaturatedLinkAndCanBeFailedOver` then fails.
The same failure occurs without it in another seed, and is [1300](1300-a-lease-ran-out-as-a-link-became-narrow.md). That must be fixed first.

## The tests

The story is marked as expected to fail.

## The cost

There is none.
