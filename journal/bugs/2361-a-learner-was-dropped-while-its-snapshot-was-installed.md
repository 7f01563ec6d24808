# A learner was dropped while its snapshot was installed

- Bug: review-2361
- Status: fixed
- What happened: A move was called off while the learner's node installed its snapshot. In a quiet cell, the node then kept that replica and its data for good.
- Test: `TestStoryAMoveIsCalledOffWhileItsSnapshotIsInstalled` in `internal/lab/sim`
- Found by a random generator: yes, by `TestSeeds` with seed 559988773545 at `73966f1`

## The cause

A node compares its replicas with each new map, and a snapshot with the map before it installs it. The map that dropped the learner came during the installation, so neither comparison saw it.

Most new replicas ask their peers what they have, and so learn that they were dropped. This one did not need to, because its node had held the range's parent before the split. A learner does not stand for election either.
So it stayed until the map next changed. It gave no answer and lost no write, but took up disk space.

## The fix

The node compares the new replica with its confirmed map once more when the installation ends. The story fails without this, and passes with it.

## The cost

None.

## Review

An independent review saw the story fail without the fix, and ran 24 to 30 new seeds of each of four generators with it. It only read the other ways in which a replica starts, and found none with the same gap.
Since [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md), the dropped learner keeps its copy until a voter shows a later one, so this check cannot erase a last copy.

A later independent review called the move off at twelve moments around the installation. It then began the move again, or cut the learner's power, or split the range. In 24 seeds of each, the learner
followed its leader in the first case, and erased its copy in the others. These stories were not kept.
