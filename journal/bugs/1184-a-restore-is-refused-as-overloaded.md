# A restore fails on a node's limit for admin requests

- Bug: review-1184
- Status: fixed
- What happened: A restore of 16 tables into an idle cell with `--memory 512MiB` ended as interrupted, because a step was refused as `overloaded`.
- Test: `TestASmallNodeHasRoomForAllTheStepsOfARestore` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1062](1062-listeners-count-what-they-hold.md) restored 16 tables of 3 MB each, with real processes.

## The cause

1062 gave admin requests a limit that follows `--memory`. A restore sends 16 steps at once, and each counts as over 4 MiB, so they did not fit below about 1.1 GiB.
Backups and restores took the new refusal for a final one, so a flood from a `look` token could also end them on a larger node.

## The fix

The requests that only an admin may make have a limit of their own, which holds a restore. Backups and restores try again after `overloaded`.
Trying again would not be enough: on a narrow link the first seven files would keep the room until the others gave up.

## The tests

The test above and `TestABackupAndARestoreWaitForANodeThatIsOverloaded` in `internal/multicell/backup` fail without the fix. The first case now succeeds.

## The cost

An admin's token can hold 128 MiB more, whatever `--memory` is.

## Review

An independent review read the retry and found no fault. The node refuses before it reads a step, so a retry repeats nothing, and retries end with the call's patience.
