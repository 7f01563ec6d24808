# A leader whose disk hung stayed for over two seconds

- Bug: review-1580
- Status: fixed
- What happened: If both followers had lately had a sync of nearly a second, a leader whose disk hung stalled its range for 2.7 s. P17 allows 2 s.
- Test: `TestStoryALeaderWhoseDiskHangsYieldsInTimeAfterItsFollowersHadASlowSync` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review wrote a story for the cost that [1571](1571-leaders-moved-while-every-disk-was-slow.md) had recorded.

## The cause

That fix let a leader stay until its wait was three times its followers' longest recent sync, although their disks might be fast again.

## The fix

That excuse ends once a present wait, for the log or the store, reaches 1.5 s. Peers that are really as slow have by then said that they are sick,
and after a burst of writes there is no present wait, so the leaders still stay where they are.

## The tests

The story fails without the fix, and passed 150 seeds with it. The story of 1571 passed 200 seeds. Neither case was run with real processes after this fix.

## The cost

If every disk is slow, a leader with a sync of over 1.5 s hands over to a peer that has not yet had to wait for a second.
