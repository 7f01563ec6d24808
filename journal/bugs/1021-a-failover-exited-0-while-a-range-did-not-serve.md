# A repeated failover exited 0 while promoted keys could not be read

- Bug: records-K11
- Status: fixed
- What happened: `cell failover` exited 0 although a range of a promoted span had lost its majority in the new home.
- Test: `TestStoryARepeatedFailoverNamesANewHomeWhoseRangeHasLostItsMajority` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review failed a cell over, killed two replicas of a promoted range, and repeated the command. It exited 0, and 8 of 20 promoted keys could not be read.

## The cause

The directory went by the new home's report that it had given every range its role. That stays true when a range stops afterwards.

## The fix

Before it answers, the directory has each new home send a request to every range of the promoted spans. Only a leader with a majority answers that. A home in which a range has not
answered within 2 s is named in `opening`, so the command goes on waiting, and exits 4 with `not_serving` at its timeout.

## The tests

The story fails without the fix.

## The cost

The command takes one more round trip between regions, and one request for each promoted range. The span manager has one more method.

## Review

An independent review read this fix and ran its story, and found no fault. The probe shows that a range can be read, and not that it can be written.
