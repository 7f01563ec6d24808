# A restore to before the oldest name that a learner has

> **Superseded** by [3020](../3020-only-an-operator-chooses-a-learners-copy.md).

- Bug: review-2640
- Status: fixed
- What happened: 258 leaders wrote in a range. Every disk of the cell but a learner's was then restored to before them, the clocks went back too, and the range took five writes. A trust of the learner erased those writes.
- Test: `TestStoryALearnerErasesNoLaterWriteThoughTheClocksWentBackPastHundredsOfLeaders` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

It is what the fix of [2540](2540-a-learner-erases-later-writes-if-the-clocks-went-back.md) leaves, and the story was written with that fix.

## The cause

A range names only the last 256 leaders that have written in it. If a voter's last write is older by that count than all of the learner's names, only the clocks can show that the voter has served since, and they have gone back.

## Why it is still open

The attempt was the fix of 2540, and it fails in this story. A longer list would only move the limit. The disks can be from the time of any leader, so an exact answer needs a name for every leader that the range has ever had.
That list would grow without bound, in a row that is rewritten at each flush and in a notice that is sent ten times a second.
Storing each name in a row of its own, and having voters ask the learner for one, would be exact. It needs a new section of the store, which splits and snapshots must carry, and it was not built.

A voter could instead refuse any learner whose names do not reach back far enough. But such a voter is far more likely to be an old disk that has served nothing, and the learner's writes would then be given up.

## The fix

The guess is gone. A plain trust never makes a learner stand, and voters always yield to one that the operator has adopted; see [3020](../3020-only-an-operator-chooses-a-learners-copy.md).
